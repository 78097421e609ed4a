package api

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
)

func init() {
	registerRoute("GET /metrics", (*Server).getMetrics)
}

func (s *Server) getMetrics(w http.ResponseWriter, r *http.Request) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { s.collectMetrics(metrics, s.buildStatus(r.Context())) }))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	return nil
}

// trafficCounters never decrease. The node's control bytes can, because they are the difference of two counters that advance at different times.
type trafficCounters struct {
	mutex   sync.Mutex
	maximum node.Traffic
}

func (c *trafficCounters) observe(traffic node.Traffic) node.Traffic {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maximum = node.Traffic{
		PayloadReceived: max(c.maximum.PayloadReceived, traffic.PayloadReceived), PayloadSent: max(c.maximum.PayloadSent, traffic.PayloadSent),
		ControlReceived: max(c.maximum.ControlReceived, traffic.ControlReceived), ControlSent: max(c.maximum.ControlSent, traffic.ControlSent),
	}
	return c.maximum
}

// metricWriter emits values that are read from the node at each scrape. labels alternates names and values. No
// label has a value per lab, so the number of series does not grow with the roster.
type metricWriter chan<- prometheus.Metric

func (m metricWriter) writeMetric(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	labelSet := prometheus.Labels{}
	for pair := range slices.Chunk(labels, 2) {
		labelSet[pair[0]] = pair[1]
	}
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("jinhollow_"+name, help, nil, labelSet), valueType, value)
}

func (m metricWriter) writeGauge(name, help string, value float64, labels ...string) {
	m.writeMetric(prometheus.GaugeValue, name, help, value, labels)
}

func (m metricWriter) writeFlag(name, help string, isSet bool, labels ...string) {
	m.writeGauge(name, help, map[bool]float64{true: 1}[isSet], labels...)
}

func (m metricWriter) writeCounter(name, help string, value uint64, labels ...string) {
	m.writeMetric(prometheus.CounterValue, name, help, float64(value), labels)
}

func (s *Server) collectMetrics(m metricWriter, status Status) {
	config, traffic := s.node.GetConfig(), s.traffic.observe(s.node.GetTraffic())
	m.writeGauge("round", "The round in progress.", float64(status.Round))
	m.writeGauge("decided_round", "The last round with a certified decision table.", float64(status.DecidedRound))
	m.writeGauge("finalized_round", "The last round whose certified model the node holds.", float64(status.FinalizedRound))
	m.writeGauge("fragment", "The fragment that the round in progress carries.", float64(status.Fragment))
	m.writeGauge("fragments", "The number of fragments of the model.", float64(config.Settings.GetFragmentCount()))
	m.writeGauge("deadline_seconds", "Time until the deadline of the round in progress.", status.SecondsToDeadline)
	for _, phase := range []node.Phase{
		node.PhaseCatchingUp, node.PhaseWaitingForQuorum, node.PhaseOpen, node.PhaseDeciding,
		node.PhaseAggregating, node.PhaseStalled, node.PhasePaused, node.PhaseEnded, node.Phase(node.Joining), node.Phase(node.Removed),
		node.Phase(node.Replaced),
	} {
		m.writeFlag("phase", "1 for the node's current phase.", status.Phase == string(phase), "phase", string(phase))
	}
	m.writeFlag("signing", "0 while the node refuses to sign; GET /v1/status gives the reason.", status.NotSigningReason == "")
	m.writeFlag("current", "0 while the network may be beyond the node's round.", status.Current)
	m.writeFlag("banned", "1 if this lab is banned in the round in progress.", status.BannedThroughRound != 0)
	m.writeFlag("conflict", "1 if the node has seen a valid certificate of another history.", status.Conflict != "")
	m.writeGauge("build_info", "1, with the node's versions.", 1, "version", status.Version, "protocol_version", strconv.Itoa(status.ProtocolVersion))
	m.writeGauge("other_version_peers", "Hosts that have recently dialed with another protocol version.", float64(len(status.OtherVersions)))
	m.writeGauge("pending_proposals", "Proposals that have not taken effect.", float64(status.Proposals.PendingCount))
	m.writeGauge("weight", "This lab's weight in the roster.", float64(status.Weight))
	m.writeGauge("alerts", "Alerts in GET /v1/status.", float64(len(status.Alerts)))
	m.writeGauge("unreachable_peers", "Peers that the node has recently failed to dial.", float64(len(status.DialErrors)))
	m.writeFlag("published", "1 if this lab has published in the round in progress.", status.Published)
	if download := status.CheckpointDownload; download != nil {
		const help = "Bytes of the checkpoint that the node is downloading."
		m.writeGauge("checkpoint_download_bytes", help, float64(download.ReceivedBytes), "kind", "received")
		m.writeGauge("checkpoint_download_bytes", help, float64(download.TotalBytes), "kind", "total")
	}
	m.writeGauge("full_nodes", "Full nodes in the roster.", float64(len(config.FullNodes)))
	m.writeGauge("neighbors", "Connected peers.", float64(len(s.node.ListNeighbors())))
	const receivedHelp, sentHelp = "Bytes received from peers.", "Bytes sent to peers."
	m.writeCounter("received_bytes_total", receivedHelp, traffic.PayloadReceived, "kind", "payload")
	m.writeCounter("received_bytes_total", receivedHelp, traffic.ControlReceived, "kind", "control")
	m.writeCounter("sent_bytes_total", sentHelp, traffic.PayloadSent, "kind", "payload")
	m.writeCounter("sent_bytes_total", sentHelp, traffic.ControlSent, "kind", "control")
	if evidence, err := s.node.ListEvidence(); err == nil {
		m.writeGauge("evidence_documents", "Stored proofs of equivocation.", float64(len(evidence)))
	}
	if record, err := s.node.GetRound(status.DecidedRound); err == nil {
		collectDecisions(m, record, status)
	}
	if record, err := s.node.GetRound(status.FinalizedRound); err == nil {
		m.writeFlag("model_moved", "1 if the last finalized round moved the model.", explainUnmovedModel(s.node, record) == "")
	}
	if settled := findLastSettled(status.RecentRounds); settled != nil {
		m.writeGauge("credit", "This lab's credit for the last finalized round in which it could publish.", float64(*settled.Credit))
		m.writeGauge("reputation", "The share of its weight with which this lab counted in that round.", *settled.Reputation)
	}
	m.writeFlag("inactive", "1 if this lab is inactive until its next accepted update.", status.Activity == certificate.Inactive)
	s.collectTimeline(m, status.Full)
	s.collectLosses(m)
}

func collectDecisions(m metricWriter, record node.RoundRecord, status Status) {
	var counts [certificate.Banned + 1]float64
	isAccepted := false
	for _, entry := range listDecisions(record) {
		kind := record.Decision.Table[entry.Participant].Kind
		counts[kind]++
		if status.Participant != nil && entry.Participant == *status.Participant {
			isAccepted = kind == certificate.Accept
		}
	}
	for kind, count := range counts {
		m.writeGauge("decisions", "Labs by their entry in the last decided round.", count, "outcome", certificate.Kind(kind).String())
	}
	m.writeFlag("update_accepted", "1 if the last decided round accepted this lab's update.", isAccepted)
}

func (s *Server) collectTimeline(m metricWriter, isFull bool) {
	for _, timeline := range slices.Backward(s.node.GetTimelines()) {
		if timeline.Model.IsZero() {
			continue
		}
		for step, seconds := range summarizeTimeline(timeline).Steps {
			m.writeGauge("step_seconds", "Time from the opening of the last finalized round to each of its steps.", seconds, "step", step)
		}
		times := computeRoundTimes(timeline, isFull)
		if seconds := times.PublishToModelSeconds; seconds != nil {
			m.writeGauge("publish_to_model_seconds", "Time from this lab's publish to the model of the last finalized round.", *seconds)
		}
		if times.SyncSeconds != nil {
			m.writeGauge("sync_seconds", "Sync time of the last finalized round, as this node observed it.", *times.SyncSeconds)
		}
		m.writeGauge("dag_events", "Events in the DAG of the last finalized round.", float64(timeline.EventCount))
		m.writeGauge("finalized_timestamp_seconds", "Unix time at which the last round was finalized.", float64(timeline.Model.UnixMilli())/1000)
		return
	}
}

func (s *Server) collectLosses(m metricWriter) {
	latest := map[string]*float64{}
	for _, report := range s.history.listEntries() {
		latest["training"] = cmp.Or(report.TrainingLoss, latest["training"])
		latest["validation"] = cmp.Or(report.ValidationLoss, latest["validation"])
	}
	for kind, loss := range latest {
		if loss != nil {
			m.writeGauge("loss", "The latest loss that this lab's trainer reported.", *loss, "kind", kind)
		}
	}
}
