package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

const shutdownTimeout = 2 * time.Second

// handlerFunc is a method of Server. An error that it returns becomes the response; see convertError.
type handlerFunc func(*Server, http.ResponseWriter, *http.Request) error

type route struct {
	pattern  string
	handler  handlerFunc
	isPublic bool
}

var routes []route

// registerRoute adds an endpoint that requires the token that getRequiredScope selects. pattern has the syntax of http.ServeMux. Call it
// from an init function, and describe a /v1 endpoint in docs/openapi.yaml.
func registerRoute(pattern string, handler handlerFunc) {
	routes = append(routes, route{pattern: pattern, handler: handler})
}

// registerPublicRoute adds an endpoint that requires no token. It must reveal nothing but whether the node is current.
func registerPublicRoute(pattern string, handler handlerFunc) {
	routes = append(routes, route{pattern: pattern, handler: handler, isPublic: true})
}

// Publisher takes a trainer's updates, as node.Node does.
type Publisher interface {
	Publish(ctx context.Context, round uint64, body io.Reader) (certificate.Header, error)
}

// Server serves the API of one node.
type Server struct {
	// Publisher is the node. A wrapper may replace it before the first request.
	Publisher Publisher
	// Version is the release that the status reports. It may be set before the first request.
	Version string

	node   *node.Node
	tokens tokenHashes
	mux    *http.ServeMux

	pools           slotPools
	idleConnections idleConnections
	stallTimeout    time.Duration

	history      history
	recentRounds recentRoundCache
	keyRefusal   keyRefusal
	stepCounter  ledger.StepCounter
	runSummary   runSummary
	traffic      trafficCounters
}

// NewServer returns the API of n. It accepts requests that carry one of tokens.
func NewServer(n *node.Node, tokens Tokens) *Server {
	s := &Server{
		Publisher:    n,
		node:         n,
		tokens:       hashTokens(tokens),
		mux:          http.NewServeMux(),
		pools:        newSlotPools(),
		stallTimeout: defaultStallTimeout,
	}
	if n != nil {
		membership, _ := n.GetMembership()
		s.keyRefusal.startedAsMember = membership == node.Member
	}
	for _, route := range routes {
		pool := s.pools.selectPool(route.pattern)
		method, target, _ := strings.Cut(route.pattern, " ")
		required := getRequiredScope(method, target)
		s.mux.HandleFunc(route.pattern, func(w http.ResponseWriter, r *http.Request) {
			var err error
			if route.isPublic {
				err = route.handler(s, w, r)
			} else if err = s.tokens.checkScope(w, r, required); err == nil {
				err = s.serveAuthorized(w, r, route.handler, pool)
			}
			if err != nil {
				writeError(w, convertError(err))
			}
		})
	}
	return s
}

// serveAuthorized calls handler with a slot of pool, which may be nil.
func (s *Server) serveAuthorized(w http.ResponseWriter, r *http.Request, handler handlerFunc, pool *slotPool) error {
	e, r := newExchange(w, r, s.stallTimeout)
	defer e.finish()
	e.requestClass = requestClass{s.tokens.findScope(r), r.Pattern}
	s.idleConnections.setClass(e.connection, e.requestClass)
	if err := s.pools.requests.acquire(e); err != nil {
		return err
	}
	defer s.pools.requests.release(e)
	if e.connection != nil {
		s.idleConnections.remove(e.connection)
		defer s.idleConnections.add(e.connection)
	}
	defer e.leavePool()
	if err := e.switchPool(pool); err != nil {
		return err
	}
	err := s.callWithFreshness(e, r, handler)
	// A decoder cannot tell a stalled or cut body from a malformed one, and clients do not repeat a request after a 400.
	if err != nil && e.readError != nil && e.readError != io.EOF && convertError(err).HTTPStatus == http.StatusBadRequest {
		return newError(http.StatusServiceUnavailable, CodeUnavailable, "read the request body: %v", e.readError)
	}
	return err
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if _, pattern := s.mux.Handler(r); pattern != "" {
		s.mux.ServeHTTP(w, r)
		return
	}
	// ServeMux would answer in plain text.
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "" {
			w.Header().Add("Allow", method)
		}
	}
	if allowed := w.Header().Values("Allow"); len(allowed) > 0 {
		writeError(w, newError(http.StatusMethodNotAllowed, CodeMethodNotAllowed,
			"%s does not accept method %.20s, expected %s", r.URL.Path, r.Method, strings.Join(allowed, " or ")))
		return
	}
	writeError(w, newError(http.StatusNotFound, CodeNotFound, "there is no endpoint %.200q", r.URL.Path))
}

// Serve accepts requests on listener until ctx is cancelled, and closes listener. For TLS, wrap it with
// tls.NewListener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	s.loadHistory()
	var saver sync.WaitGroup
	defer saver.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	saver.Go(func() { s.persistHistory(ctx) })

	httpServer := &http.Server{
		Handler:        s,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    headerTimeout,
		WriteTimeout:   defaultStallTimeout,
		IdleTimeout:    idleTimeout,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			// Behind a full send buffer, a write would block for longer than maxContendedStallTime although the client reads.
			tcp.LimitUnsentBytes(unwrapTLS(connection), progressBytes)
			s.idleConnections.admit(connection)
			return context.WithValue(ctx, connectionKey{}, &acceptedConnection{connection, time.Now()})
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				s.idleConnections.remove(connection)
			}
		},
	}
	served := make(chan error, 1)
	go func() { served <- httpServer.Serve(listener) }()
	select {
	case err := <-served:
		return errors.Join(err, httpServer.Close())
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	defer func() { <-served }()
	if httpServer.Shutdown(shutdownContext) != nil {
		return httpServer.Close()
	}
	return nil
}
