// Login, polling, and the selection of a round and a lab.

import { renderCharts, renderTimeline } from "./charts.js";
import { createElement, createName, getElement, getName, replaceContent } from "./dom.js";
import { renderGraph } from "./graph.js";
import { handleListKey } from "./keyboard.js";
import { renderLabs } from "./labs.js";
import { fetchFromNode, getExplanation } from "./node.js";
import { downloadEvidence, renderEvidence, renderNeighbors } from "./peers.js";
import { renderAlerts, renderSummary } from "./summary.js";

const POLL_INTERVAL_MS = 2000;
// Rates are averages over this many polls.
const RATE_SAMPLES = 6;
// The table gives the signed reasons of this many rejected labs without a click.
const MAX_REFUSAL_REQUESTS = 20;

const main = document.querySelector("main");
const roundField = getElement("round");
let samples = []; // the latest overviews with their arrival times, oldest first
let selectedRound = null; // null follows the last decided round
let selectedLab = null;
let isEditingRound = false;
let pollTimer;
let pollNumber = 0;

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
  return new Map(rejected.flatMap(({ participant }) => {
    const refusal = getExplanation(round, participant, renderDecisions)?.refusals?.[0];
    return refusal ? [[participant, `${refusal.refusers.length} refused: ${refusal.detail}`]] : [];
  }));
}

function renderDecisions() {
  const overview = samples.at(-1);
  if (!overview) return;
  renderRoundControls(overview);
  renderLabs(overview, selectedLab, listRefusals(overview));
  getElement("explanation").hidden = selectedLab === null;
  if (selectedLab === null) return;
  const report = getExplanation(selectedRound ?? overview.round, selectedLab, renderDecisions);
  const heading = createElement("strong", {}, `#${selectedLab} `, createName(getName(overview, selectedLab)));
  replaceContent(getElement("explanation"), [heading, `\n${report?.summary ?? "Loading…"}`]);
}

function renderPage() {
  const overview = samples.at(-1);
  if (!overview) return;
  for (const render of [renderSummary, renderTimeline, renderCharts, renderGraph, renderEvidence]) render(overview);
  renderNeighbors(overview, samples[0]);
  renderDecisions();
}

function showLogin(alerts) {
  sessionStorage.removeItem("token");
  samples = [];
  main.hidden = true;
  getElement("login").hidden = false;
  getElement("token").focus();
  renderAlerts(alerts);
}

async function pollNode() {
  clearTimeout(pollTimer);
  const number = ++pollNumber;
  if (!sessionStorage.getItem("token")) return showLogin([]);
  try {
    const overview = await (await fetchFromNode(`page/overview?round=${selectedRound ?? ""}`)).json();
    if (number !== pollNumber) return; // A later poll has started.
    for (const key of ["timelines", "neighbors", "evidence"]) overview[key] ??= [];
    samples = [...samples.slice(1 - RATE_SAMPLES), { ...overview, time: performance.now() }];
    getElement("login").hidden = true;
    main.hidden = false;
    main.classList.remove("stale");
    renderAlerts(overview.status.alerts);
    renderPage();
  } catch (error) {
    if (number !== pollNumber) return;
    if (error.status === 401) return showLogin(["The node refused the token."]);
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
  isEditingRound = false;
  renderDecisions();
  pollNode();
}

function selectTarget({ target }) {
  const { round, participant } = target.closest("[data-round], [data-participant]")?.dataset ?? {};
  if (!round && !participant) return;
  if (participant) selectedLab = !round && selectedLab === Number(participant) ? null : Number(participant);
  selectRound(round ? Number(round) : selectedRound);
  if (round && participant) getElement("explanation").scrollIntoView({ block: "nearest" });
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
getElement("download").addEventListener("click", downloadEvidence);
main.addEventListener("click", selectTarget);
main.addEventListener("keydown", handleListKey);
window.addEventListener("resize", renderPage);
window.addEventListener("hashchange", readLoginLink);
document.addEventListener("visibilitychange", pollNode);
readLoginLink();
