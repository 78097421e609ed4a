// Requests to the node, and the cache of its explanations.

const REQUEST_TIMEOUT_MS = 15000;
const EXPLANATION_RETRY_MS = 3000;
const MAX_EXPLANATIONS = 200;

const explanations = new Map(); // by "round/participant", oldest first

// The token is sent only as a header and never stored in a cookie, so no other site can make the browser use it.
export async function fetchFromNode(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw Object.assign(new Error((await response.json()).message), { status: response.status });
  return response;
}

// A report without a source was made while no full node answered.
const isFinal = (report) => ["accept", "exclude"].includes(report.outcome) && report.source != null;

// getExplanation returns the latest report, if there is one. It requests a missing or provisional one in the
// background, because the node may have to ask its peers, and calls onLoad when that arrives.
export function getExplanation(round, participant, onLoad) {
  const key = `${round}/${participant}`;
  const entry = explanations.get(key) ?? { expiryTime: 0 };
  explanations.set(key, entry);
  if (explanations.size > MAX_EXPLANATIONS) explanations.delete(explanations.keys().next().value);
  if (performance.now() >= entry.expiryTime) {
    entry.expiryTime = Infinity;
    fetchFromNode(`v1/rounds/${round}/origins/${participant}/explanation`)
      .then((response) => response.json())
      .catch((error) => ({ summary: `No explanation yet: ${error.message}` }))
      .then((report) => {
        Object.assign(entry, { report, expiryTime: isFinal(report) ? Infinity : performance.now() + EXPLANATION_RETRY_MS });
        onLoad();
      });
  }
  return entry.report;
}
