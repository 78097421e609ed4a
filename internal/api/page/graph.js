// The drawing of a round's DAG: one row per sampled full node, and every event to the right of its parents.

import { createLegend, createNote, createSvg, getElement, getName, replaceContent } from "./dom.js";

const HEIGHT = 372;
const LABEL_WIDTH = 44;
const KINDS = { ordinary: "headers, endorsements", deadline: "deadline", cut: "cut", confirm: "confirm", estimate: "estimate", signature: "signature" };

// computeColumns returns the length of the longest path to each event, in which the events that close the round count
// three times, to leave room for their many edges. events is in a topological order.
function computeColumns(events) {
  const [columns, lastColumns] = [[], new Map()];
  for (const { creator, kind, parents = [] } of events) {
    columns.push((kind === "ordinary" ? 1 : 3) + Math.max(lastColumns.get(creator) ?? -1, ...parents.map((parent) => columns[parent])));
    lastColumns.set(creator, columns.at(-1));
  }
  return columns;
}

function describeGraph(graph) {
  const scope = graph.events.length < graph.event_count ? `Showing ${graph.events.length} events of ${graph.creators.length} full nodes, out of ` : "";
  const witnesses = graph.witness_counts?.length ? ` Witnesses per layer: ${graph.witness_counts.join(", ")}.` : "";
  return `${scope}${graph.event_count} events of ${graph.creator_count} full nodes.${witnesses}`;
}

// highlightEdges marks the other-parents of the event under the pointer or in focus.
function highlightEdges() {
  const container = getElement("graph");
  const active = container.querySelector(".event:hover") ?? container.querySelector(".event:focus");
  container.querySelectorAll(".edge").forEach((edge, index) => edge.classList.toggle("highlighted", `${index}` === active?.dataset.index));
}

for (const type of ["pointerover", "pointerout", "focusin", "focusout"]) getElement("graph").addEventListener(type, highlightEdges);

export function renderGraph(overview) {
  const [container, graph] = [getElement("graph"), overview.graph];
  getElement("graph-title").textContent = `DAG of round ${overview.round}`;
  if (!graph?.events) {
    const reason = graph ? "The round has no events yet." : "This node holds no DAG of that round. It keeps the latest 16.";
    return replaceContent(container, [createNote(overview.status.full ? reason : "A light node holds no DAG. It verifies the certificates.")]);
  }
  const [width, columns] = [container.clientWidth, computeColumns(graph.events)];
  const columnWidth = (width - LABEL_WIDTH - 24) / Math.max(1, ...columns);
  const getY = (creator) => ((graph.creators.indexOf(creator) + 0.5) * HEIGHT) / graph.creators.length;
  const points = graph.events.map(({ creator }, index) => ({ x: LABEL_WIDTH + 12 + columns[index] * columnWidth, y: getY(creator) }));
  const svg = createSvg("svg", { width, height: HEIGHT, role: "group", "aria-label": describeGraph(graph) });
  for (const creator of graph.creators) {
    const y = getY(creator);
    svg.append(createSvg("g", { class: creator === overview.status.participant ? "selected" : "" },
      createSvg("title", {}, getName(overview, creator)),
      createSvg("text", { x: LABEL_WIDTH - 6, y: y + 4, "text-anchor": "end" }, `#${creator}`),
      createSvg("line", { class: "axis", x1: LABEL_WIDTH, x2: width, y1: y, y2: y })));
  }
  const edges = graph.events.map(({ parents = [] }, index) => createSvg("path", {
    class: "edge", d: parents.map((parent) => `M${points[parent].x} ${points[parent].y}L${points[index].x} ${points[index].y}`).join(""),
  }));
  svg.append(...edges);
  const edgeCount = graph.events.flatMap(({ parents = [] }) => parents).length;
  container.style.setProperty("--edge-opacity", Math.min(0.4, 3.5 / Math.sqrt(edgeCount)));
  graph.events.forEach(({ creator, sequence, kind, parent_count: parentCount }, index) => {
    const title = createSvg("title", {}, `Event ${sequence} of #${creator}: ${KINDS[kind]}, ${parentCount} other-parents`);
    const position = { cx: points[index].x, cy: points[index].y, r: kind === "ordinary" ? 4.5 : 6.5 };
    const identity = { "data-item": `${creator}/${sequence}`, "data-index": index };
    svg.append(createSvg("circle", { class: `mark event ${kind}`, ...position, ...identity }, title));
  });
  const labels = Object.entries(KINDS).filter(([kind]) => graph.events.some((event) => event.kind === kind));
  replaceContent(container, [svg, createLegend(Object.fromEntries(labels)), createNote(describeGraph(graph))]);
  highlightEdges();
}
