// The whole run: one row per lab, and the losses that the labs have reported.

import { listPoints, renderLineChart } from "./charts.js";
import { createElement, createName, createSwatch, formatQuantity, getElement, getName, replaceRows } from "./dom.js";
import { createSearchFilter } from "./labs.js";

// In the order of sorting. Each key is a colour class.
const ACTIVITIES = { banned: "banned", inactive: "inactive", joining: "joining", active: "active", voter: "only voting", removed: "removed" };
// The value by which each option sorts, in ascending order.
const SORT_KEYS = {
  participant: (lab) => lab.participant,
  activity: (lab) => Object.keys(ACTIVITIES).indexOf(lab.activity),
  training_loss: (lab) => -(lab.training_loss ?? -Number.MAX_VALUE),
  tokens: (lab) => -lab.tokens,
  reputation: (lab) => lab.reputation,
  credit: (lab) => -lab.credit,
};

const formatLoss = (loss) => loss.toPrecision(4);
const formatTokens = (count) => (count > 0 ? formatQuantity(count, "").trim() : "–");
const sumValues = (labs, key) => labs.reduce((sum, lab) => sum + lab[key], 0);

// A lab may report any finite number, and the arithmetic of an axis would overflow on some.
const listLosses = (run, key) => listPoints((run.losses ?? []).filter((point) => Math.abs(Math.log10(Math.abs(point[key]))) < 30), key);

// A lab that the last vote has added has no sums yet.
const listRunLabs = ({ members, run }) => members.map(({ activity }, participant) =>
  ({ round_count: 0, accepted_count: 0, tokens: 0, reputation: 1, credit: 0, ...run.labs?.[participant], participant, activity }));

function createRow(overview, lab, selectedLab) {
  const lossRound = lab.loss_round < overview.run.last_round ? ` in round ${lab.loss_round}` : "";
  const amounts = {
    Accepted: `${lab.accepted_count} of ${lab.round_count}`,
    "Unverified loss": lab.training_loss ? formatLoss(lab.training_loss) + lossRound : "–",
    "Unverified tokens": formatTokens(lab.tokens),
    Reputation: lab.activity === "joining" ? "–" : `${Math.floor(100 * lab.reputation)}%`,
    Credit: lab.credit,
  };
  const identity = { "data-participant": lab.participant, "data-item": lab.participant };
  return createElement("tr", { class: lab.participant === selectedLab ? "selected" : "", ...identity },
    createElement("td", {}, lab.participant),
    createElement("td", {}, createName(getName(overview, lab.participant))),
    createElement("td", {}, createSwatch(lab.activity), ACTIVITIES[lab.activity]),
    ...Object.entries(amounts).map(([label, text]) => createElement("td", { class: "amount", "data-label": label }, text)));
}

export function renderRun(overview, selectedLab) {
  const { run, status } = overview;
  const labs = listRunLabs(overview);
  const isPartial = run.last_round < status.finalized_round;
  const title = status.key_refused ? `Rounds 1 to ${run.last_round}, as far as this node knows` : "Whole run";
  getElement("run-title").textContent = isPartial ? `Rounds 1 to ${run.last_round} of ${status.finalized_round}` : title;
  const activeCount = labs.filter(({ activity }) => activity === "active").length;
  const getSortKey = SORT_KEYS[getElement("run-order").value];
  const shownLabs = labs.filter(createSearchFilter(overview)).sort((first, second) => getSortKey(first) - getSortKey(second));
  getElement("run-totals").textContent =
    `${activeCount} active labs · tokens (unverified) ${formatTokens(sumValues(labs, "tokens"))} · credit ${sumValues(labs, "credit")}` +
    (shownLabs.length < labs.length ? ` · ${shownLabs.length} of ${labs.length} match the search` : "");
  replaceRows("run-rows", shownLabs.map((lab) => createRow(overview, lab, selectedLab)), "No lab matches.");
  renderLineChart("run-chart", [
    { className: "median", label: "median", points: listLosses(run, "median") },
    { className: "training", label: `#${run.charted_lab}`, points: listLosses(run, "lab") },
  ], { includesZero: false, emptyText: "No lab has reported a loss.", formatValue: formatLoss });
}
