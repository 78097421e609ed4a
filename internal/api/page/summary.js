// The top of the page: alerts, the node's state, and the outcomes of this lab's latest updates.

import { createElement, createName, createNote, createSwatch, formatSeconds, getElement, getName, replaceContent } from "./dom.js";
import { getSyncMeasure } from "./charts.js";
import { getOutcomeLabel, listLabs } from "./labs.js";

export function renderAlerts(messages) {
  replaceContent(getElement("alerts"), messages.map((message) => createElement("p", {}, message)));
}

// A round that is no longer open has no deadline: it closes early when every lab has published.
function describeDeadline({ phase, seconds_to_deadline: seconds }) {
  if (phase !== "open") return "–";
  return seconds > 0 ? `in ${Math.ceil(seconds)} s` : "passed";
}

const describePhase = ({ phase, key_refused: isKeyRefused }) => (isKeyRefused ? "key refused" : phase.replaceAll("_", " "));

// After the end of the run, status.round is a round that never opens.
function describeProgress(status) {
  if (status.phase === "ended") return { "Last round": status.finalized_round, Phase: describePhase(status) };
  const { checkpoint_download: download } = status;
  return {
    Round: status.current ? status.round : `${status.round} or later`,
    ...(download && { [`Checkpoint of round ${download.model_round}`]: `${Math.floor((100 * download.received_bytes) / download.total_bytes)}%` }),
    ...(status.fragment_hashes.length > 1 && { Fragment: `${status.fragment} (0 to ${status.fragment_hashes.length - 1})` }),
    Phase: describePhase(status),
    Deadline: describeDeadline(status),
    "Update of this round": status.banned_through_round ? "banned" : `${status.published ? "" : "not "}published`,
  };
}

export function formatTitle(status) {
  const state = { joining: "joining", ended: `Ended after round ${status.finalized_round}` }[status.phase];
  return `${status.alerts.length > 0 ? "(!) " : ""}${state ?? `Round ${status.round}, ${describePhase(status)}`} · Jinhollow`;
}

function describeIdentity(overview) {
  const { membership, full, participant, weight, total_weight: totalWeight, activity, key_refused: isKeyRefused } = overview.status;
  if (membership === "joining") return ["not in the roster yet"];
  const role = { removed: "removed lab", replaced: "former key of lab" }[membership] ?? `${full ? "full" : "light"} node`;
  const activityText = ["inactive", "joining"].includes(activity) ? `, ${activity}` : "";
  const weightText = membership === "member" && !isKeyRefused ? `, weight ${weight} of ${totalWeight}${activityText}` : "";
  return [`${role} #${participant}, `, createName(getName(overview, participant)), weightText];
}

function describeOwnRound({ reason, undone: isUndone, unmoved_reason: unmovedReason, credit, joining: isJoining }) {
  if (!reason && credit === 0) return ["unpaid", getOutcomeLabel("unpaid")];
  if (reason || !(isUndone || unmovedReason || isJoining)) return [reason ?? "accept", getOutcomeLabel(reason ?? "accept")];
  return ["unapplied", isUndone ? "undone" : "not applied"];
}

function renderOwnUpdates({ recent_rounds: rounds, membership, weight }) {
  const buttons = rounds.toReversed().map((entry) => {
    const [className, label] = describeOwnRound(entry);
    const identity = { "data-item": entry.number, "data-round": entry.number, "data-participant": entry.lab };
    return createElement("button", identity, createSwatch(className), `${entry.number}: ${label}`);
  });
  const note = membership === "member" && weight === 0 ? "This member only votes." : "No round with this lab is decided yet.";
  replaceContent(getElement("own-updates"), buttons.length > 0 ? buttons : [createNote(note)]);
}

export function renderSummary(overview) {
  const { status } = overview;
  const acceptedCount = overview.decisions?.filter(({ outcome }) => outcome === "accept").length;
  const measure = getSyncMeasure(status);
  const timed = overview.history.findLast((entry) => entry[measure.key] != null);
  const timedRound = timed?.round < status.finalized_round ? ` in round ${timed.round}` : "";
  const trainingCount = listLabs(overview).filter(({ outcome }) => outcome !== "voter").length;
  const values = {
    ...describeProgress(status),
    [`Accepted in round ${overview.round}`]: overview.decisions ? `${acceptedCount} of ${trainingCount}` : "–",
    [measure.title + timedRound]: timed ? formatSeconds(timed[measure.key]) : "–",
    [`Model after round ${status.finalized_round}`]: status.model_hash.slice(0, 12),
  };
  const { last_rollback: rollback, proposals } = status;
  const settled = status.recent_rounds.findLast(({ credit }) => credit !== undefined);
  if (settled) values["Own credit"] = overview.run.labs?.[settled.lab]?.credit ?? "–";
  if (rollback) values[`Rollback in round ${rollback.agreed_round}`] = `to round ${rollback.target_round}`;
  if (proposals.pending_count > 0) values["Pending proposals"] = proposals.pending_count;
  // Peers tell a key that is not in the roster nothing about the network.
  const isJoining = status.membership === "joining";
  document.querySelector("main").classList.toggle("joining", isJoining);
  replaceContent(getElement("summary"), Object.entries(isJoining ? { Phase: values.Phase } : values).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
  replaceContent(getElement("identity"), [
    createName(overview.network_name), " · ", ...describeIdentity(overview), ` · network ${status.network_id.slice(0, 12)}`,
    ` · ${status.version ? `version ${status.version}, ` : ""}protocol ${status.protocol_version}`,
  ]);
  renderOwnUpdates(status);
}
