// Login, polling, and the sections that need no drawing.

import { renderCharts, renderTimeline } from "./charts.js";
import { createElement, createName, formatQuantity, formatSeconds, getElement, getName, replaceContent, replaceRows } from "./dom.js";
import { renderGraph } from "./graph.js";
import { listLabs, renderLabs } from "./labs.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
// Rates are averages over this many polls.
const RATE_SAMPLES = 6;
// The table gives the signed reasons of this many rejected labs without a click.
const MAX_REFUSAL_REQUESTS = 20;

const main = document.querySelector("main");
let samples = []; // the latest overviews with their arrival times, oldest first
let selectedRound = null; // null follows the last decided round
let selectedLab = null;
let explanation = {}; // the latest request for one
let refusals = { round: 0, reasons: new Map() };
let pollTimer;
let pollNumber = 0;

// The token is sent only as a header and never stored in a cookie, so no other site can make the browser use it.
async function fetchFromNode(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw Object.assign(new Error((await response.json()).message), { status: response.status });
  return response;
}

function renderAlerts(messages) {
  replaceContent(getElement("alerts"), messages.filter(Boolean).map((message) => createElement("p", {}, message)));
}

function renderSummary(overview) {
  const { status } = overview;
  const acceptedCount = overview.decisions?.filter(({ outcome }) => outcome === "accept").length;
  const syncSeconds = overview.timelines.findLast((timeline) => timeline.sync_seconds != null)?.sync_seconds;
  const values = {
    Round: status.round,
    Phase: status.phase.replaceAll("_", " "),
    Deadline: status.seconds_to_deadline > 0 ? `in ${Math.ceil(status.seconds_to_deadline)} s` : "passed",
    "Own update": status.published ? "published" : "not published",
    [`Accepted in round ${overview.round}`]: overview.decisions ? `${acceptedCount} of ${listLabs(overview).length}` : "–",
    "Sync time": syncSeconds == null ? "–" : formatSeconds(syncSeconds),
    [`Model after round ${status.finalized_round}`]: status.model_hash.slice(0, 12),
  };
  replaceContent(getElement("summary"), Object.entries(values).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
  replaceContent(getElement("identity"), [
    createName(overview.network_name), ` · ${status.full ? "full" : "light"} node #${status.participant}, `,
    createName(getName(overview, status.participant)), ` · network ${status.network_id.slice(0, 12)}`,
  ]);
  document.title = `Round ${status.round}, ${values.Phase} · Jinhollow`;
  renderAlerts([
    status.stall_reason && `Round ${status.round} is not advancing: ${status.stall_reason}.`,
    status.not_signing_reason && `This node is not signing: ${status.not_signing_reason}.`,
  ]);
}

function renderNeighbors(overview) {
  const oldest = samples[0];
  const seconds = (overview.time - oldest.time) / 1000;
  const formatRate = (current, previous) => (seconds > 0 && current >= previous ? formatQuantity((8 * (current - previous)) / seconds, "bit/s") : "–");
  const createCells = (...texts) => texts.map((text) => createElement("td", { class: "bytes" }, text));
  const rows = overview.neighbors.toSorted((a, b) => b.bytes_received + b.bytes_sent - a.bytes_received - a.bytes_sent).map((neighbor) => {
    const previous = oldest.neighbors.find(({ participant }) => participant === neighbor.participant);
    return createElement("tr", {},
      createElement("td", {}, neighbor.participant),
      createElement("td", {}, createName(getName(overview, neighbor.participant))),
      createElement("td", { class: "muted" }, neighbor.purposes.join(", ")),
      ...createCells(formatQuantity(neighbor.bytes_received, "B"), formatQuantity(neighbor.bytes_sent, "B"),
        formatRate(neighbor.bytes_received, previous?.bytes_received), formatRate(neighbor.bytes_sent, previous?.bytes_sent)));
  });
  replaceRows("neighbor-rows", rows, "No peer is connected.");
  const describeDirection = (direction) => {
    const getTotal = ({ traffic }) => traffic[`payload_${direction}`] + traffic[`control_${direction}`];
    return `${formatQuantity(getTotal(overview), "B")} ${direction} (${formatRate(getTotal(overview), getTotal(oldest))})`;
  };
  getElement("traffic").textContent = `${rows.length} connected · ${describeDirection("received")} · ${describeDirection("sent")}`;
}

function renderEvidence(overview) {
  const rows = overview.evidence.toReversed().map(({ round, participant, is_fork: isFork }) =>
    createElement("tr", { "data-round": round, "data-participant": participant, tabindex: 0 },
      createElement("td", {}, round),
      createElement("td", {}, `#${participant} `, createName(getName(overview, participant))),
      createElement("td", {}, isFork ? "Two signed events with one sequence" : "Two signed headers for one round")));
  replaceRows("evidence-rows", rows, "No lab has equivocated.");
  getElement("download").hidden = rows.length === 0;
}

function renderPage() {
  const overview = samples.at(-1);
  if (!overview) return;
  if (document.activeElement !== getElement("round")) getElement("round").value = overview.round;
  getElement("follow").checked = selectedRound === null;
  for (const render of [renderSummary, renderTimeline, renderCharts, renderGraph, renderNeighbors, renderEvidence]) render(overview);
  renderLabs(overview, selectedLab, refusals.reasons);
}

async function loadRefusals({ round, decisions }) {
  if (refusals.round === round) return;
  const current = (refusals = { round: decisions ? round : 0, reasons: new Map() });
  for (const { participant } of decisions?.filter(({ reason }) => reason === "rejected").slice(0, MAX_REFUSAL_REQUESTS) ?? []) {
    const [refusal] = (await fetchExplanation(round, participant)).refusals?.toSorted((a, b) => b.refusers.length - a.refusers.length) ?? [];
    if (current !== refusals) return;
    if (refusal) current.reasons.set(participant, `${refusal.refusers.length} refused: ${refusal.detail}`);
  }
  if (current.reasons.size > 0) renderPage();
}

function fetchExplanation(round, participant) {
  return fetchFromNode(`v1/rounds/${round}/origins/${participant}/explanation`)
    .then((response) => response.json())
    .catch((error) => ({ summary: error.message }));
}

// The node may have to ask its peers for an explanation, so the poll does not wait for it and fetches a final one once.
async function renderExplanation(overview) {
  const container = getElement("explanation");
  container.hidden = selectedLab === null;
  const key = `${overview.round}/${selectedLab}`;
  if (selectedLab === null || (explanation.key === key && !explanation.isStale)) return;
  const heading = createElement("strong", {}, `#${selectedLab} `, createName(getName(overview, selectedLab)));
  if (explanation.key !== key) replaceContent(container, [heading, "\nLoading…"]);
  const request = (explanation = { key, isStale: false });
  const report = await fetchExplanation(overview.round, selectedLab);
  request.isStale = !["accept", "exclude"].includes(report.outcome);
  if (request === explanation) replaceContent(container, [heading, `\n${report.summary}`]);
}

function showLogin(message) {
  sessionStorage.removeItem("token");
  samples = [];
  main.hidden = true;
  getElement("login").hidden = false;
  renderAlerts([message]);
}

async function pollNode() {
  clearTimeout(pollTimer);
  const number = ++pollNumber;
  if (!sessionStorage.getItem("token")) return showLogin("");
  try {
    const overview = await (await fetchFromNode(`page/overview?round=${selectedRound ?? ""}`)).json();
    if (number !== pollNumber) return; // A later poll has started.
    for (const key of ["timelines", "neighbors", "evidence"]) overview[key] ??= [];
    samples = [...samples.slice(1 - RATE_SAMPLES), { ...overview, time: performance.now() }];
    getElement("login").hidden = true;
    main.hidden = false;
    main.classList.remove("stale");
    renderExplanation(overview);
    loadRefusals(overview);
    renderPage();
  } catch (error) {
    if (number !== pollNumber) return;
    if (error.status === 401) return showLogin("The node refused the token.");
    main.classList.add("stale");
    renderAlerts([`The node does not answer: ${error.message}. Retrying.`]);
  }
  if (!document.hidden) pollTimer = setTimeout(pollNode, POLL_INTERVAL_MS);
}

// The fragment is removed at once, so that the token is neither bookmarked nor visible in the address bar.
function readLoginLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
  pollNode();
}

function selectRound(round) {
  selectedRound = round;
  pollNode();
}

function selectTarget({ target }) {
  const { round, participant } = target.closest("[data-round], [data-participant]")?.dataset ?? {};
  if (!round && !participant) return;
  if (participant) selectedLab = !round && selectedLab === Number(participant) ? null : Number(participant);
  selectRound(round ? Number(round) : selectedRound);
}

async function downloadEvidence() {
  const href = URL.createObjectURL(await (await fetchFromNode("v1/evidence")).blob());
  createElement("a", { href, download: "evidence.json" }).click();
  URL.revokeObjectURL(href);
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  // A header value must be printable ASCII, and a pasted token often ends in a line break.
  sessionStorage.setItem("token", getElement("token").value.replace(/[^!-~]/g, ""));
  event.target.reset();
  pollNode();
};
getElement("round").onchange = ({ target }) => selectRound(Number.isSafeInteger(target.valueAsNumber) && target.valueAsNumber > 0 ? target.valueAsNumber : null);
getElement("follow").onchange = ({ target }) => selectRound(target.checked ? null : samples.at(-1).round);
getElement("search").oninput = () => renderLabs(samples.at(-1), selectedLab, refusals.reasons);
getElement("download").onclick = () => downloadEvidence().catch((error) => renderAlerts([`The download failed: ${error.message}.`]));
main.onclick = selectTarget;
main.addEventListener("keydown", (event) => event.key === "Enter" && selectTarget(event));
window.onresize = renderPage;
window.onhashchange = readLoginLink;
document.onvisibilitychange = pollNode;
readLoginLink();
