// The tables of neighbours and of evidence.

import { createElement, createName, formatQuantity, getElement, getName, replaceRows } from "./dom.js";
import { fetchFromNode } from "./node.js";

const DOWNLOAD_ERROR_DURATION_MS = 10000;

let downloadErrorTimer;

// Rates are averages since the overview oldest.
export function renderNeighbors(overview, oldest) {
  const seconds = (overview.time - oldest.time) / 1000;
  const formatRate = (current, previous) =>
    (seconds > 0 && current >= previous ? formatQuantity((8 * (current - previous)) / seconds, "bit/s") : "–");
  const countBytes = (neighbor) => neighbor.bytes_received + neighbor.bytes_sent;
  const rows = overview.neighbors.toSorted((a, b) => countBytes(b) - countBytes(a)).map((neighbor) => {
    const previous = oldest.neighbors.find(({ participant }) => participant === neighbor.participant);
    const quantities = {
      Received: formatQuantity(neighbor.bytes_received, "B"),
      Sent: formatQuantity(neighbor.bytes_sent, "B"),
      In: formatRate(neighbor.bytes_received, previous?.bytes_received),
      Out: formatRate(neighbor.bytes_sent, previous?.bytes_sent),
    };
    return createElement("tr", {},
      createElement("td", {}, neighbor.participant),
      createElement("td", {}, createName(getName(overview, neighbor.participant))),
      createElement("td", { class: "muted" }, neighbor.purposes.join(", ")),
      ...Object.entries(quantities).map(([label, text]) => createElement("td", { class: "bytes", "data-label": label }, text)));
  });
  replaceRows("neighbor-rows", rows, "No peer is connected.");
  const describeDirection = (direction) => {
    const getTotal = ({ traffic }) => traffic[`payload_${direction}`] + traffic[`control_${direction}`];
    return `${formatQuantity(getTotal(overview), "B")} ${direction} (${formatRate(getTotal(overview), getTotal(oldest))})`;
  };
  getElement("traffic").textContent = `${rows.length} connected · ${describeDirection("received")} · ${describeDirection("sent")}`;
}

export function renderEvidence(overview) {
  const rows = overview.evidence.toReversed().map(({ round, participant, is_fork: isFork }) =>
    createElement("tr", { "data-item": `${round}/${participant}/${isFork}`, "data-round": round, "data-participant": participant },
      createElement("td", {}, round),
      createElement("td", {}, `#${participant} `, createName(getName(overview, participant))),
      createElement("td", { class: "wide" }, isFork ? "Two signed events with one sequence" : "Two signed headers for one round")));
  replaceRows("evidence-rows", rows, "No lab has equivocated.");
  getElement("download").hidden = rows.length === 0;
}

export function clearDownloadError() {
  clearTimeout(downloadErrorTimer);
  getElement("download-error").textContent = "";
}

export async function downloadEvidence() {
  clearDownloadError();
  try {
    const href = URL.createObjectURL(await (await fetchFromNode("v1/evidence")).blob());
    createElement("a", { href, download: "evidence.json" }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    clearDownloadError();
    downloadErrorTimer = setTimeout(clearDownloadError, DOWNLOAD_ERROR_DURATION_MS);
    getElement("download-error").textContent = `The download failed: ${error.message}`;
    getElement("download-error").scrollIntoView({ block: "nearest" });
  }
}
