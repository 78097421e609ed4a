package api

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/jinhollow/jinhollow/internal/node"
)

// currentHeader says whether the node was current after any wait of the request. With a status it repeats Status.Current.
const currentHeader = "Jinhollow-Current"

func setCurrentHeader(w http.ResponseWriter, isCurrent bool) {
	w.Header().Set(currentHeader, strconv.FormatBool(isCurrent))
}

// callWithFreshness calls handler, and marks an answer that may be out of date.
func (s *Server) callWithFreshness(w http.ResponseWriter, r *http.Request, handler handlerFunc) error {
	setCurrentHeader(w, s.node.GetStatus().IsCurrent)
	err := handler(s, w, r)
	if err != nil {
		setCurrentHeader(w, s.node.GetStatus().IsCurrent)
	}
	if !errors.Is(err, node.ErrNotFound) {
		return err
	}
	if freshnessError := s.node.CheckCurrent(); freshnessError != nil {
		return fmt.Errorf("%w, as far as this node knows; %v", err, freshnessError)
	}
	return err
}
