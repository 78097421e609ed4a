// The decisions of one round: counts, one cell per lab, and a table with the excluded labs first.

import { createElement, createLegend, createName, createSwatch, getElement, getName, replaceContent, replaceRows } from "./dom.js";

// In the order of the table.
const OUTCOMES = {
  equivocation: { label: "equivocation", reason: "Signed two conflicting messages" },
  rejected: { label: "rejected", reason: "Too few approvals or endorsements" },
  banned: { label: "banned", reason: "Equivocated in an earlier round" },
  unpaid: { label: "unpaid", reason: "" },
  missing: { label: "missing", reason: "No update arrived in time" },
  pending: { label: "undecided", reason: "No header seen" },
  unknown: { label: "undecided", reason: "A light node sees other labs only in the decision" },
  voter: { label: "only voting", reason: "The member has weight 0" },
  received: { label: "published", reason: "Header seen; not decided yet" },
  joining: { label: "joining", reason: "" },
  accept: { label: "accepted", reason: "" },
};

export const getOutcomeLabel = (outcome) => OUTCOMES[outcome].label;

function describeContribution({ weight, steps, clip_factor: clipFactor }) {
  const percentage = Math.round(100 * clipFactor);
  return `Weight ${weight}${steps ? `, ${steps} steps` : ""}${percentage < 100 ? `, clipped to ${percentage}%` : ""}`;
}

export function listLabs(overview) {
  const votingOnly = new Set(overview.voting_only);
  if (overview.decisions) {
    const describeReason = (reason) => (reason === "missing" && overview.is_paused ? "The run was paused" : OUTCOMES[reason].reason);
    const contributions = new Map(overview.contributions?.map((entry) => [entry.participant, describeContribution(entry)]));
    const [unpaid, joining] = [new Set(overview.unpaid), new Set(overview.joining)];
    const classifyAccept = (participant) => (unpaid.has(participant) ? "unpaid" : joining.has(participant) ? "joining" : "accept");
    return overview.decisions.map(({ participant, reason, payload_hash: hash }) => {
      const outcome = reason === "missing" && votingOnly.has(participant) ? "voter" : reason ?? classifyAccept(participant);
      const description = reason ? describeReason(outcome) : contributions.get(participant) ?? `Payload ${hash.slice(0, 16)}`;
      return { participant, outcome, reason: [description, overview.notes?.[participant]].filter(Boolean).join(". ") };
    });
  }
  if (overview.round !== overview.status.round || overview.status.phase === "ended") return [];
  const publishers = new Set(overview.graph?.publishers ?? (overview.status.published ? [overview.status.participant] : []));
  const otherOutcome = overview.status.full ? "pending" : "unknown";
  return overview.members.flatMap(({ removed }, participant) => {
    const silentOutcome = votingOnly.has(participant) ? "voter" : otherOutcome;
    const outcome = publishers.has(participant) ? "received" : silentOutcome;
    return removed ? [] : [{ participant, outcome, reason: OUTCOMES[outcome].reason }];
  });
}

export function createSearchFilter(overview) {
  const query = getElement("search").value.trim().toLowerCase();
  return ({ participant }) => getName(overview, participant).toLowerCase().includes(query) || String(participant) === query.replace(/^#/, "");
}

// refusals maps a rejected lab to the most common reason that full nodes signed.
export function renderLabs(overview, selectedLab, refusals) {
  const labs = listLabs(overview);
  const isMatch = createSearchFilter(overview);
  const getSelection = ({ participant }) => (participant === selectedLab ? "selected" : "");
  const groups = Object.keys(OUTCOMES)
    .map((outcome) => [outcome, labs.filter((lab) => lab.outcome === outcome)])
    .filter(([, group]) => group.length > 0);

  getElement("effect").textContent = overview.effect ?? "";
  getElement("effect").hidden = !overview.effect;
  const counts = groups.toReversed().map(([outcome, group]) => [outcome, `${group.length} ${OUTCOMES[outcome].label}`]);
  replaceContent(getElement("outcomes"), [...createLegend(Object.fromEntries(counts)).children]);

  const grid = getElement("lab-grid");
  grid.style.setProperty("--cell-size", labs.length > 150 ? "11px" : "20px");
  replaceContent(grid, labs.map((lab) => createElement("span", {
    class: `${lab.outcome} ${getSelection(lab)} ${isMatch(lab) ? "" : "filtered"}`,
    "data-participant": lab.participant,
    title: `#${lab.participant} ${OUTCOMES[lab.outcome].label}: ${getName(overview, lab.participant)}`,
  })));

  const rows = groups.flatMap(([, group]) => group.filter(isMatch)).map((lab) =>
    createElement("tr", { class: getSelection(lab), "data-participant": lab.participant, "data-item": lab.participant },
      createElement("td", {}, lab.participant),
      createElement("td", {}, createName(getName(overview, lab.participant))),
      createElement("td", {}, createSwatch(lab.outcome), OUTCOMES[lab.outcome].label),
      createElement("td", { class: "muted wide" }, refusals.get(lab.participant) ?? lab.reason)));
  replaceRows("lab-rows", rows, labs.length > 0 ? "No lab matches." : `This node holds no decisions of round ${overview.round}.`);
}
