// The round timeline and the charts over rounds.

import { createLegend, createNote, createSvg, formatSeconds, getElement, replaceContent } from "./dom.js";
import { moveIndex } from "./keyboard.js";

const CHART_HEIGHT = 190;
const TIMELINE_ROUNDS = 9;
// A value above this multiple of the median is drawn at the top edge, so that one stall does not flatten the rest.
const OUTLIER_FACTOR = 5;
// A series with more points than this has marks only at its outliers and at the cursor.
const MAX_MARKED_POINTS = 40;

const cursors = new Map(); // by chart id: the round whose values the legend gives, instead of the latest ones

// computeTicks returns multiples of 1, 2 or 5 times a power of ten that cover [low, high].
function computeTicks(low, high, count) {
  const roughStep = (high - low || Math.abs(high) || 1) / count;
  const power = 10 ** Math.floor(Math.log10(roughStep));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= roughStep);
  const first = Math.floor(low / step);
  const length = Math.max(Math.ceil(high / step) - first + 1, 2);
  return Array.from({ length }, (_, index) => Number(((first + index) * step).toPrecision(10)));
}

const createScale = (low, high, start, end) => (value) => start + ((value - low) / (high - low || 1)) * (end - start);

function excludeOutliers(values) {
  const median = values.toSorted((a, b) => a - b)[Math.floor(values.length / 2)];
  return median > 0 ? values.filter((value) => value <= OUTLIER_FACTOR * median) : values;
}

// bindCursor lets the pointer and the arrow keys select one of rounds.
function bindCursor(container, rounds, scaleX, renderChart) {
  const moveCursor = (round) => {
    cursors.set(container.id, round);
    renderChart();
  };
  container.onpointermove = container.onpointerdown = ({ clientX }) => {
    const getDistance = (round) => Math.abs(scaleX(round) - clientX + container.getBoundingClientRect().left);
    moveCursor(rounds.reduce((nearest, round) => (getDistance(round) < getDistance(nearest) ? round : nearest)));
  };
  container.onmouseleave = container.onblur = () => moveCursor(undefined);
  container.onkeydown = (event) => {
    const index = moveIndex(event, rounds.indexOf(cursors.get(container.id) ?? rounds.at(-1)), rounds.length);
    if (index === null) return;
    event.preventDefault();
    moveCursor(rounds[index]);
  };
}

function createAxes(rounds, ticks, scaleX, scaleY, width) {
  const isRound = (value) => Number.isInteger(value) && value >= rounds[0] && value <= rounds.at(-1);
  return [
    ...ticks.map((tick) => createSvg("line", { class: "axis", x1: 36, x2: width, y1: scaleY(tick), y2: scaleY(tick) })),
    ...ticks.map((tick) => createSvg("text", { x: 32, y: scaleY(tick) + 4, "text-anchor": "end" }, tick)),
    ...computeTicks(rounds[0], rounds.at(-1), 5).filter(isRound).map((round) =>
      createSvg("text", { x: scaleX(round), y: CHART_HEIGHT - 4, "text-anchor": "middle" }, round)),
  ];
}

// Each series has a className, a label and points, a Map from round to value.
export function renderLineChart(id, allSeries, options) {
  const container = getElement(id);
  const series = allSeries.filter(({ points }) => points.size > 0);
  if (series.length === 0) return replaceContent(container, [createNote(options.emptyText)]);
  const rounds = [...new Set(series.flatMap(({ points }) => [...points.keys()]))].sort((a, b) => a - b);
  const values = excludeOutliers(series.flatMap(({ points }) => [...points.values()]));
  const width = container.clientWidth;
  const ticks = computeTicks(options.includesZero ? 0 : Math.min(...values), Math.max(...values), 4);
  const scaleX = createScale(rounds[0], rounds.at(-1), 42, width - 14);
  const scaleY = (value) => createScale(ticks[0], ticks.at(-1), CHART_HEIGHT - 20, 8)(Math.min(value, ticks.at(-1)));
  const svg = createSvg("svg", { width, height: CHART_HEIGHT, "aria-hidden": true }, ...createAxes(rounds, ticks, scaleX, scaleY, width));
  const labels = {};
  for (const { className, label, points } of series) {
    const cursor = cursors.get(id) ?? [...points.keys()].at(-1);
    labels[className] = `${label} in round ${cursor}: ${points.has(cursor) ? options.formatValue(points.get(cursor)) : "–"}`;
    const coordinates = [...points].map(([round, value]) => `${scaleX(round)},${scaleY(value)}`);
    svg.append(createSvg("polyline", { class: `series ${className}`, points: coordinates.join(" ") }));
    for (const [round, value] of points) {
      const isOutlier = value > ticks.at(-1);
      if (isOutlier) labels.outlier = "above the scale";
      if (points.size > MAX_MARKED_POINTS && !isOutlier && round !== cursor) continue;
      const position = { cx: scaleX(round), cy: scaleY(value), r: round === cursor ? 4.5 : 2.5 };
      svg.append(createSvg("circle", { class: `mark ${isOutlier ? "outlier" : className}`, ...position }));
    }
  }
  replaceContent(container, [svg, createLegend(labels)]);
  bindCursor(container, rounds, scaleX, () => renderLineChart(id, allSeries, options));
}

export const listPoints = (entries, key) => new Map(entries.filter((entry) => entry[key] != null).map((entry) => [entry.round, entry[key]]));

// A light node does not see when other labs publish, so it cannot measure the sync time.
export const getSyncMeasure = ({ full }) => (full
  ? { key: "sync_seconds", title: "Sync time", label: "last publish or deadline to model" }
  : { key: "publish_to_model_seconds", title: "Own publish to model", label: "with the wait for other labs" });

export function renderCharts({ history, status }) {
  const { key, title, label } = getSyncMeasure(status);
  getElement("sync-title").textContent = title;
  renderLineChart("sync-chart", [{ className: "sync", label, points: listPoints(history, key) }], {
    includesZero: true, emptyText: "This node has timed no round yet.", formatValue: formatSeconds,
  });
  renderLineChart("loss-chart", [
    { className: "training", label: "training", points: listPoints(history, "training_loss") },
    { className: "validation", label: "held-out", points: listPoints(history, "validation_loss") },
  ], { includesZero: false, emptyText: "This lab's trainer has reported no loss.", formatValue: (value) => value.toFixed(3) });
}

// listPhases returns [className, start, end] in seconds since the round opened.
function listPhases({ round, steps, age_seconds: age }, currentRound) {
  const end = steps.model ?? (round === currentRound ? age : Math.max(0, ...Object.values(steps)));
  const decision = steps.decision ?? end;
  const close = Math.min(steps.deadline ?? decision, steps.cut ?? decision, decision);
  return [["open", 0, close], ["deciding", close, decision], ["aggregating", decision, end]];
}

export function renderTimeline({ timelines, status, round: selectedRound }) {
  const container = getElement("timeline");
  const rows = timelines.slice(-TIMELINE_ROUNDS).reverse().map((timeline) => ({ ...timeline, phases: listPhases(timeline, status.round) }));
  if (rows.length === 0) return replaceContent(container, [createNote("No round has opened since this node started.")]);
  const width = container.clientWidth;
  const ticks = computeTicks(0, Math.max(...rows.map(({ phases }) => phases.at(-1)[2])), 8);
  const scaleX = createScale(0, ticks.at(-1), 52, width - 18);
  const svg = createSvg("svg", { width, height: CHART_HEIGHT, role: "group", "aria-label": "Phases of the latest rounds" });
  for (const tick of ticks) {
    svg.append(
      createSvg("line", { class: "axis", x1: scaleX(tick), x2: scaleX(tick), y1: 0, y2: CHART_HEIGHT - 18 }),
      createSvg("text", { x: scaleX(tick), y: CHART_HEIGHT - 4, "text-anchor": "middle" }, `${tick} s`),
    );
  }
  rows.forEach(({ round, steps, phases }, index) => {
    const y = 2 + 19 * index;
    // The step "deadline" also marks an early close.
    const details = Object.entries(steps).sort((a, b) => a[1] - b[1])
      .map(([step, seconds]) => `${step === "deadline" ? "close" : step} at ${formatSeconds(seconds)}`);
    const identity = { role: "button", "data-item": round, "data-round": round };
    const row = createSvg("g", { ...identity, class: round === selectedRound ? "selected" : "" },
      createSvg("title", {}, [`Round ${round}`, ...details].join("\n")),
      createSvg("text", { x: 44, y: y + 11, "text-anchor": "end" }, round));
    for (const [className, start, end] of phases.filter(([, start, end]) => end > start)) {
      const box = { x: scaleX(start), y, width: Math.max(scaleX(end) - scaleX(start), 1.5), height: 13 };
      row.append(createSvg("rect", { class: `mark ${className}`, ...box }));
    }
    if (steps.publish != null) {
      row.append(createSvg("circle", { class: "mark event publish", cx: scaleX(steps.publish), cy: y + 6.5, r: 4.5 }));
    }
    svg.append(row);
  });
  const labels = { open: "open", publish: "own publish", deciding: "deciding", aggregating: "aggregating" };
  replaceContent(container, [svg, createLegend(labels)]);
}
