package api

import "net/http"

func init() {
	registerPublicRoute("GET /healthz", (*Server).getHealth)
	registerPublicRoute("GET /readyz", (*Server).getReadiness)
}

func (s *Server) getHealth(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, map[string]string{"status": "ok"})
}

// getReadiness does not give the reason, which can name peers.
func (s *Server) getReadiness(w http.ResponseWriter, r *http.Request) error {
	if !s.node.GetStatus().IsCurrent {
		return newError(http.StatusServiceUnavailable, CodeNotCurrent, "the node is not current; stall_reason in GET /v1/status says why")
	}
	return s.getHealth(w, r)
}
