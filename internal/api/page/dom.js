// DOM and formatting helpers. Every string becomes a text node or an attribute value, never markup.

import { keepFocus } from "./keyboard.js";

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const createSwatch = (className) => createElement("span", { class: `swatch ${className}` });

export const createNote = (text) => createElement("p", { class: "muted" }, text);

// labels maps a colour class to its text.
export function createLegend(labels) {
  const items = Object.entries(labels).map(([className, text]) => createElement("span", {}, createSwatch(className), text));
  return createElement("div", { class: "legend" }, ...items);
}

// bdi keeps the direction marks of a name from reordering the text around it.
export const createName = (name) => createElement("bdi", { title: name }, name);

export const getName = (overview, participant) => overview.members[participant]?.name ?? `#${participant}`;

function updateNode(node, expected) {
  if (node.nodeName !== expected.nodeName) return node.replaceWith(expected);
  if (node.isEqualNode(expected)) return;
  if (node.nodeType === Node.TEXT_NODE) return node.replaceWith(expected);
  // An element that loses its tabindex loses the focus.
  const isKept = (name) => expected.hasAttribute(name === "tabindex" ? "data-item" : name);
  for (const name of node.getAttributeNames().filter((name) => !isKept(name))) node.removeAttribute(name);
  for (const { name, value } of expected.attributes) node.setAttribute(name, value);
  updateChildren(node, [...expected.childNodes]);
}

function updateChildren(parent, expectedNodes) {
  const nodes = [...parent.childNodes];
  expectedNodes.forEach((expected, index) => (nodes[index] ? updateNode(nodes[index], expected) : parent.append(expected)));
  for (const node of nodes.slice(expectedNodes.length)) node.remove();
}

// replaceContent reuses the existing nodes, so that a poll preserves the focus, selections, tooltips and a click in progress.
export function replaceContent(container, children) {
  keepFocus(container, () => updateChildren(container, [...fillElement(document.createDocumentFragment(), {}, children).childNodes]));
}

export function replaceRows(id, rows, emptyText) {
  const body = getElement(id);
  const columnCount = body.parentElement.tHead.rows[0].cells.length;
  const placeholder = createElement("tr", {}, createElement("td", { colspan: columnCount, class: "muted" }, emptyText));
  replaceContent(body, rows.length > 0 ? rows : [placeholder]);
}

export function formatQuantity(value, unit) {
  const exponent = Math.min(Math.max(Math.floor(Math.log10(value) / 3), 0), 4);
  const scaled = value / 1000 ** exponent;
  return `${scaled.toFixed(exponent > 0 && scaled < 100 ? 1 : 0)} ${["", "k", "M", "G", "T"][exponent]}${unit}`;
}

export const formatSeconds = (seconds) => `${seconds.toFixed(seconds < 10 ? 2 : 1)} s`;
