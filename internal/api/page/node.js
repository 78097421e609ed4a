// Requests to the node, and the loading of its explanations.

const REQUEST_TIMEOUT_MS = 15000;
const EXPLANATION_RETRY_MS = 3000;

// The token is sent only as a header and never stored in a cookie, so no other site can make the browser use it.
export async function fetchFromNode(path, controller = new AbortController()) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(path, { headers, signal: AbortSignal.any([controller.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]) });
  if (!response.ok) throw Object.assign(new Error((await response.json()).message), { status: response.status });
  return response;
}

// A report without a source was made while no full node answered.
const isComplete = (report) => ["accept", "exclude"].includes(report.outcome) && report.source != null;

// ExplanationLoader holds the explanations that one section shows. The node may take seconds to ask its peers for one,
// and a browser has only 6 connections to it, so maxRequestCount must leave some to the polls.
export class ExplanationLoader {
  #entries = new Map(); // by path
  #maxRequestCount;
  #onLoad;

  constructor(maxRequestCount, onLoad) {
    this.#maxRequestCount = maxRequestCount;
    this.#onLoad = onLoad;
  }

  // getReports returns the latest report of each participant, or undefined, and discards all other reports. In the
  // background it requests those that are missing, incomplete or of another version, and calls onLoad for each.
  getReports(round, participants, version) {
    const paths = participants.map((participant) => `v1/rounds/${round}/origins/${participant}/explanation`);
    for (const [path, { controller }] of this.#entries) if (!paths.includes(path)) controller?.abort();
    this.#entries = new Map(paths.map((path) => [path, this.#entries.get(path) ?? { path, loadTime: -1 }]));
    const entries = [...this.#entries.values()];
    const isDue = ({ report, version: loadedVersion, loadTime }) =>
      !report || loadedVersion !== version || (!isComplete(report) && performance.now() >= loadTime + EXPLANATION_RETRY_MS);
    const idleEntries = entries.filter(({ controller }) => !controller);
    const freeCount = document.hidden ? 0 : this.#maxRequestCount - (entries.length - idleEntries.length);
    for (const entry of idleEntries.filter(isDue).sort((a, b) => a.loadTime - b.loadTime).slice(0, freeCount)) this.#loadEntry(entry, version);
    return entries.map(({ report }) => report);
  }

  async #loadEntry(entry, version) {
    entry.controller = new AbortController();
    const report = await fetchFromNode(entry.path, entry.controller)
      .then((response) => response.json())
      .catch((error) => ({ summary: `No explanation yet: ${error.message}` }));
    Object.assign(entry, { report, version, loadTime: performance.now(), controller: null });
    this.#onLoad();
  }
}
