// The top of the page: alerts, the node's state, and the outcomes of this lab's latest updates.

import { createElement, createName, createNote, createSwatch, formatSeconds, getElement, getName, replaceContent } from "./dom.js";
import { getSyncMeasure } from "./charts.js";
import { getOutcomeLabel, listLabs } from "./labs.js";

export function renderAlerts(messages) {
  replaceContent(getElement("alerts"), messages.map((message) => createElement("p", {}, message)));
}

function describeDeadline({ phase, seconds_to_deadline: seconds }) {
  if (phase === "open" && seconds > 0) return `in ${Math.ceil(seconds)} s`;
  return ["open", "deciding", "aggregating", "stalled"].includes(phase) ? "passed" : "–";
}

function describeIdentity(overview) {
  const { membership, full, participant } = overview.status;
  if (membership === "joining") return ["not in the roster yet"];
  const role = membership === "removed" ? "removed lab" : `${full ? "full" : "light"} node`;
  return [`${role} #${participant}, `, createName(getName(overview, participant))];
}

function renderOwnUpdates({ recent_rounds: rounds, participant }) {
  const buttons = rounds.toReversed().map(({ number: round, reason = "accept" }) =>
    createElement("button", { "data-item": round, "data-round": round, "data-participant": participant },
      createSwatch(reason), `${round}: ${getOutcomeLabel(reason)}`));
  replaceContent(getElement("own-updates"), buttons.length > 0 ? buttons : [createNote("No round with this lab is decided yet.")]);
}

export function renderSummary(overview) {
  const { status } = overview;
  const acceptedCount = overview.decisions?.filter(({ outcome }) => outcome === "accept").length;
  const measure = getSyncMeasure(status);
  const syncSeconds = overview.history.findLast((entry) => entry[measure.key] != null)?.[measure.key];
  const values = {
    Round: status.current ? status.round : `${status.round} or later`,
    Phase: status.phase.replaceAll("_", " "),
    Deadline: describeDeadline(status),
    "Update of this round": status.banned_through_round ? "banned" : `${status.published ? "" : "not "}published`,
    [`Accepted in round ${overview.round}`]: overview.decisions ? `${acceptedCount} of ${listLabs(overview).length}` : "–",
    [measure.title]: syncSeconds == null ? "–" : formatSeconds(syncSeconds),
    [`Model after round ${status.finalized_round}`]: status.model_hash.slice(0, 12),
  };
  replaceContent(getElement("summary"), Object.entries(values).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
  replaceContent(getElement("identity"), [
    createName(overview.network_name), " · ", ...describeIdentity(overview), ` · network ${status.network_id.slice(0, 12)}`,
  ]);
  document.title = `${status.alerts.length > 0 ? "(!) " : ""}Round ${status.round}, ${values.Phase} · Jinhollow`;
  renderOwnUpdates(status);
}
