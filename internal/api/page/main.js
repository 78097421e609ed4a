// Login, polling, and the selection of a round and a lab.

import { renderCharts, renderTimeline } from "./charts.js";
import { createElement, createName, getElement, getName, replaceContent } from "./dom.js";
import { renderGraph } from "./graph.js";
import { handleListKey } from "./keyboard.js";
import { renderLabs } from "./labs.js";
import { ExplanationLoader, fetchFromNode } from "./node.js";
import { clearDownloadError, downloadEvidence, renderEvidence, renderNeighbors } from "./peers.js";
import { renderRun } from "./run.js";
import { formatTitle, renderAlerts, renderSummary } from "./summary.js";

const POLL_INTERVAL_MS = 2000;
// A hidden tab shows only its title.
const HIDDEN_POLL_INTERVAL_MS = 10000;
// The page is marked as stale when a poll has had no answer for this long. An overloaded node answers after 2 s.
const STALE_TIMEOUT_MS = 3000;
// Rates are averages over this many polls.
const RATE_SAMPLES = 6;
// The table gives the signed reasons of this many rejected labs without a click.
const MAX_REFUSAL_REQUESTS = 20;

const main = document.querySelector("main");
const roundField = getElement("round");
const refusalLoader = new ExplanationLoader(2, renderDecisions);
const selectionLoader = new ExplanationLoader(1, renderDecisions);
let samples = []; // the latest overviews with their arrival times, oldest first
let selectedRound = null; // null follows the last decided round
let selectedLab = null;
let isEditingRound = false;
let pollTimer;
let staleTimer = null;
let pollController;

function renderRoundControls({ round }) {
  getElement("decisions-title").textContent = `Decisions of round ${round}`;
  getElement("follow").checked = selectedRound === null;
  if (isEditingRound || roundField.valueAsNumber === (selectedRound ?? round)) return;
  roundField.value = selectedRound ?? round;
  if (document.activeElement === roundField) roundField.select();
}

// listRefusals maps each rejected lab to the most common reason that full nodes signed.
function listRefusals({ round, decisions }) {
  const rejected = decisions?.filter(({ reason }) => reason === "rejected").slice(0, MAX_REFUSAL_REQUESTS) ?? [];
  const reports = refusalLoader.getReports(round, rejected.map(({ participant }) => participant));
  return new Map(rejected.flatMap(({ participant }, index) => {
    const refusal = reports[index]?.refusals?.[0];
    return refusal ? [[participant, `${refusal.refusers.length} refused: ${refusal.detail}`]] : [];
  }));
}

// renderExplanation explains only the round of overview, which the section's title names.
function renderExplanation(overview) {
  const { round, status, effect, evidence } = overview;
  const isRoundLoaded = (selectedRound ?? round) === round;
  // A later round can undo or restore this one or end its ban, and evidence can arrive after the decision.
  const version = JSON.stringify([status.decided_round, status.finalized_round, effect, evidence]);
  const [report] = selectionLoader.getReports(round, isRoundLoaded && selectedLab !== null ? [selectedLab] : [], version);
  getElement("explanation").hidden = selectedLab === null;
  if (selectedLab === null) return;
  const heading = createElement("strong", {}, `#${selectedLab} `, createName(getName(overview, selectedLab)));
  replaceContent(getElement("explanation"), [heading, `\n${report?.summary ?? `Loading round ${selectedRound ?? round}…`}`]);
}

function renderDecisions() {
  const overview = samples.at(-1);
  if (!overview) return;
  renderRoundControls(overview);
  renderLabs(overview, selectedLab, listRefusals(overview));
  renderExplanation(overview);
  renderRun(overview, selectedLab);
}

function renderPage() {
  const overview = samples.at(-1);
  if (!overview) return;
  for (const render of [renderSummary, renderTimeline, renderCharts, renderGraph, renderEvidence]) render(overview);
  renderNeighbors(overview, samples[0]);
  renderDecisions();
}

function stopStaleTimer() {
  clearTimeout(staleTimer);
  staleTimer = null;
}

function showLogin(alerts) {
  stopStaleTimer();
  sessionStorage.removeItem("token");
  samples = [];
  main.hidden = true;
  getElement("login").hidden = false;
  getElement("token").focus();
  document.title = "Log in · Jinhollow";
  renderAlerts(alerts);
}

function showStale(reason) {
  main.classList.add("stale");
  document.title = "(!) No answer · Jinhollow";
  renderAlerts([`The node does not answer: ${reason}. Retrying.`]);
}

function showOverview(overview) {
  for (const key of ["timelines", "neighbors", "evidence", "voting_only"]) overview[key] ??= [];
  samples = [...samples.slice(1 - RATE_SAMPLES), { ...overview, time: performance.now() }];
  getElement("login").hidden = true;
  main.hidden = false;
  if (main.classList.contains("stale")) clearDownloadError();
  main.classList.remove("stale");
  document.title = formatTitle(overview.status);
  renderAlerts(overview.status.alerts);
  renderPage();
}

async function pollNode() {
  clearTimeout(pollTimer);
  pollController?.abort();
  const controller = (pollController = new AbortController());
  const token = sessionStorage.getItem("token");
  if (token === null) return showLogin([]);
  if (!/^[ -~]+$/.test(token)) return showLogin(["The token is empty or has a character that is not printable ASCII."]);
  // A poll that replaces an unanswered one does not restart the timer.
  staleTimer ??= setTimeout(showStale, STALE_TIMEOUT_MS, `no response within ${STALE_TIMEOUT_MS / 1000} s`);
  try {
    const path = `page/overview?round=${selectedRound ?? ""}&lab=${selectedLab ?? ""}`;
    const overview = await (await fetchFromNode(path, controller)).json();
    if (controller.signal.aborted) return; // A later poll has started.
    showOverview(overview);
  } catch (error) {
    if (controller.signal.aborted) return;
    if (error.status === 401) return showLogin(["The node refused the token."]);
    showStale({ TypeError: "the connection has failed", TimeoutError: "the request has timed out" }[error.name] ?? error.message);
  }
  stopStaleTimer();
  pollTimer = setTimeout(pollNode, document.hidden ? HIDDEN_POLL_INTERVAL_MS : POLL_INTERVAL_MS);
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
  isEditingRound = false;
  renderDecisions();
  pollNode();
}

function selectTarget({ target, detail: clickCount }) {
  const { round, participant } = target.closest("[data-round], [data-participant]")?.dataset ?? {};
  if (!round && !participant) return;
  if (participant) selectedLab = !round && selectedLab === Number(participant) ? null : Number(participant);
  selectRound(round ? Number(round) : selectedRound);
  // A key press in the timeline leaves the focused round in view.
  if (participant ? selectedLab !== null : clickCount > 0) {
    getElement(selectedLab === null ? "lab-grid" : "explanation").scrollIntoView({ block: "nearest" });
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  // A header value must be printable ASCII, and a pasted token often ends in a line break.
  sessionStorage.setItem("token", getElement("token").value.replace(/[^!-~]/g, ""));
  event.target.reset();
  pollNode();
});
roundField.addEventListener("input", () => (isEditingRound = true));
roundField.addEventListener("blur", () => (isEditingRound = false));
roundField.addEventListener("change", ({ target: { valueAsNumber: round } }) =>
  selectRound(Number.isSafeInteger(round) && round > 0 ? round : null));
getElement("follow").addEventListener("change", ({ target }) => selectRound(target.checked ? null : samples.at(-1).round));
getElement("search").addEventListener("input", renderDecisions);
getElement("run-order").addEventListener("change", renderDecisions);
getElement("download").addEventListener("click", downloadEvidence);
main.addEventListener("click", selectTarget);
main.addEventListener("keydown", handleListKey);
window.addEventListener("resize", renderPage);
window.addEventListener("hashchange", readLoginLink);
document.addEventListener("visibilitychange", pollNode);
readLoginLink();
