package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/input"
)

// ClientOptions configures NewClient.
type ClientOptions struct {
	URL   string // For example "http://127.0.0.1:7100".
	Token string
	// VoteToken, if set, replaces Token in the requests that need Tokens.Vote.
	VoteToken string
	CAFile    string // PEM certificates to trust for an https URL; empty selects the system's.
}

// Client calls one node's API. It is safe for concurrent use and does not retry. A response with a status of
// 400 or above is returned as an *Error.
type Client struct {
	baseURL    string
	token      string
	voteToken  string
	httpClient *http.Client
}

// NewClient validates options. It does not connect.
func NewClient(options ClientOptions) (*Client, error) {
	parsed, err := url.Parse(options.URL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("API URL %q is not of the form http://HOST:PORT or https://HOST:PORT", options.URL)
	}
	transport := &http.Transport{IdleConnTimeout: time.Minute, WriteBufferSize: 64 << 10, ReadBufferSize: 64 << 10}
	// HTTP/2 would retry a request that has timed out on the same connection.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	if options.CAFile != "" {
		certificates, err := input.ReadFile(options.CAFile, input.MaxTextBytes)
		if err != nil {
			return nil, fmt.Errorf("read API certificate: %w", err)
		}
		pool := x509.NewCertPool()
		if !pool.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("%s contains no PEM certificate", options.CAFile)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: pool}
	}
	return &Client{
		baseURL:    strings.TrimSuffix(options.URL, "/"),
		token:      options.Token,
		voteToken:  cmp.Or(options.VoteToken, options.Token),
		httpClient: &http.Client{Transport: transport},
	}, nil
}

// Close closes idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// GetStatus returns the node's current status.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return c.WaitForStatus(ctx, 0, 0)
}

// WaitForStatus returns the node's status once Status.Round is at least round, or after wait, whichever is first.
func (c *Client) WaitForStatus(ctx context.Context, round uint64, wait time.Duration) (Status, error) {
	var status Status
	err := c.GetJSON(ctx, fmt.Sprintf("/v1/status?round=%d&wait=%s", round, formatWait(wait)), &status)
	return status, err
}

// GetNetwork returns the configuration of the open round.
func (c *Client) GetNetwork(ctx context.Context) (Network, error) {
	var network Network
	err := c.GetJSON(ctx, "/v1/network", &network)
	return network, err
}

// GetRound returns the document of round. It blocks for up to wait until the decisions are certified, and then
// fails with CodeNotFound.
func (c *Client) GetRound(ctx context.Context, round uint64, wait time.Duration) (certificate.RoundDocument, error) {
	var document certificate.RoundDocument
	err := c.GetJSON(ctx, fmt.Sprintf("/v1/rounds/%d?wait=%s", round, formatWait(wait)), &document)
	return document, err
}

// ListEvidence returns all equivocation evidence that the node holds.
func (c *Client) ListEvidence(ctx context.Context) ([]certificate.EvidenceDocument, error) {
	var documents []certificate.EvidenceDocument
	err := c.GetJSON(ctx, "/v1/evidence", &documents)
	return documents, err
}

// GetModel returns the weights after round as float32 safetensors. It blocks for up to wait until the model is
// certified, and then fails with CodeNotFound. The caller closes the result.
func (c *Client) GetModel(ctx context.Context, round uint64, wait time.Duration) (io.ReadCloser, error) {
	return c.Send(ctx, http.MethodGet, fmt.Sprintf("/v1/models/%d?wait=%s", round, formatWait(wait)), nil)
}

// PublishUpdate publishes a pseudo-gradient (base minus trained weights) in safetensors format.
func (c *Client) PublishUpdate(ctx context.Context, round uint64, update io.Reader) (PublishResult, error) {
	var result PublishResult
	body, err := c.Send(ctx, http.MethodPut, fmt.Sprintf("/v1/rounds/%d/update", round), update)
	if err != nil {
		return result, err
	}
	return result, decodeResponse(body, &result)
}

// ReportLoss records the trainer's loss for the status page and the metrics. Nil fields keep their earlier value.
func (c *Client) ReportLoss(ctx context.Context, round uint64, report LossReport) error {
	return c.SendJSON(ctx, http.MethodPut, fmt.Sprintf("/v1/rounds/%d/loss", round), report, nil)
}

// GetJSON decodes the response of GET path into result.
func (c *Client) GetJSON(ctx context.Context, path string, result any) error {
	body, err := c.Send(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	return decodeResponse(body, result)
}

// SendJSON sends request as JSON, and decodes the response into result unless result is nil.
func (c *Client) SendJSON(ctx context.Context, method, path string, request, result any) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	body, err := c.Send(ctx, method, path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	return decodeResponse(body, result)
}

// Send sends one authenticated request and returns the response body, which the caller closes. It fails if the
// node stops responding; see sendWithTimeout.
func (c *Client) Send(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return nil, err
	}
	token := c.token
	if getRequiredScope(method, path) == scopeVote {
		token = c.voteToken
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.sendWithTimeout(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusBadRequest {
		return response.Body, nil
	}
	apiError := &Error{HTTPStatus: response.StatusCode}
	if decodeResponse(response.Body, apiError) != nil || apiError.Code == "" {
		return nil, fmt.Errorf("%s %s: status %q without an API error body", method, request.URL, response.Status)
	}
	return nil, apiError
}

// decodeResponse reads body to its end, so that the connection is reused, and closes it.
func decodeResponse(body io.ReadCloser, result any) error {
	defer body.Close()
	encoded, err := io.ReadAll(body)
	if err != nil || result == nil {
		return err
	}
	if err := json.Unmarshal(encoded, result); err != nil {
		return fmt.Errorf("decode API response: %w", err)
	}
	return nil
}

func formatWait(wait time.Duration) string { return fmt.Sprintf("%dms", wait.Milliseconds()) }
