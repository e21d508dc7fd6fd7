// Builds and updates the page. A string only ever becomes a text node or an attribute.

import { count, startsWithCause } from "./format.js";

export const byId = (id) => document.getElementById(id);

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...present(children));
  return node;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Gives parent these children. Nodes are changed in place, so that a refresh keeps
// the user's focus, selection and scroll position.
export function show(parent, ...children) {
  const wanted = present(children);
  const shown = [...parent.childNodes];
  wanted.forEach((node, i) => (shown[i] ? update(shown[i], node) : parent.append(node)));
  shown.slice(wanted.length).forEach((node) => node.remove());
}

function update(node, wanted) {
  if (typeof wanted === "string") wanted = new Text(wanted);
  if (node.isEqualNode(wanted)) return;
  if (node.nodeName !== wanted.nodeName || node instanceof Text) return node.replaceWith(wanted);
  for (const name of node.getAttributeNames()) if (!wanted.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of wanted.attributes) node.setAttribute(name, value);
  show(node, ...wanted.childNodes);
}

export const heading = (title, note) => html("h2", {}, title, " ", html("small", {}, note));
// Advice quotes commands in backticks. Those within double quotes are part of a user's text.
const COMMAND = /("(?:[^"\\]|\\.)*"|`[^`]+`)/;
const withCommands = (text) => text.split(COMMAND).map((part, i) => (i % 2 && part[0] === "`" ? html("code", {}, part.slice(1, -1)) : part));

export const quiet = (text) => html("p", { class: "quiet" }, withCommands(text));
export const notice = (level, text, ...more) => html("p", { class: `notice ${level}` }, withCommands(text), more);
export const badge = (level, text) => html("span", { class: `badge ${level}` }, text);

export const figure = (label, value, kind = "") => html("div", { class: kind }, html("dt", {}, label), html("dd", {}, value));

// The first column is text, and the rest are aligned as numbers.
// Says how many of the rows are left out, if any are.
export const limited = (rows, most) => rows.length > most && quiet(`And ${count(rows.length - most)} more.`);

export function table(titles, rows) {
  const line = (tag, cells) => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));
  return html("div", { class: "scroll" },
    html("table", {}, html("thead", {}, line("th", titles)), html("tbody", {}, rows.map((cells) => line("td", cells)))));
}

// A browser would break a line after the question mark of a type.
const words = (text) => text.split(/(\?[a-z]+)/).map((part, i) => (i % 2 ? html("span", {}, part) : part));

// A click on it tries the pattern.
export const patternLink = ({ space, text }) =>
  html("span", { class: "located" },
    html("button", { class: "pattern", "data-space": space, "data-pattern": text, title: `Try ${text}` }, words(text)),
    badge("", space));

// The style sheet starts it scrolled to its last lines, where a traceback names its cause, unless that comes first.
export const errorText = (text) => html("div", { class: startsWithCause(text) ? "error from-start" : "error" }, html("pre", {}, text));

export function showOptions(select, options, chosen = select.value) {
  show(select, options.map(([value, label]) => html("option", { value }, label)));
  select.selectedIndex = Math.max(0, options.findIndex(([value]) => value === chosen));
}
