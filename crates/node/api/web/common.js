// API requests, formatting and element construction.

const REQUEST_TIMEOUT_MS = 8000;
const INTEGER_PATTERN = /^[+−]?[0-9,]+$/;

// Held only in memory, so that it ends with the page.
let memberToken = "";

export function setToken(token) {
  memberToken = token;
}

export const hasToken = () => memberToken !== "";

export async function fetchJson(path) {
  const headers = memberToken ? { Authorization: `Bearer ${memberToken}` } : {};
  const response = await fetch(`v1/${path}`, { headers, cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error.message), { code: body.error.code });
  return body;
}

export const sleepFor = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

export const getElement = (id) => document.getElementById(id);

// `content` is an array of elements, or text. Text enters the document only here and in `setText`.
export function createElement(tag, className, content = []) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  if (Array.isArray(content)) element.append(...content);
  else element.textContent = content;
  return element;
}

export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

// Keeps equal children, so that a refresh does not clear the text selection.
export function setChildren(id, children) {
  const parent = getElement(id);
  const isEqual = (child, index) => child.isEqualNode(parent.children[index]);
  if (children.length !== parent.children.length || !children.every(isEqual)) parent.replaceChildren(...children);
}

export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createElement("p", "muted", emptyText);
  const createRow = (tag, cells) => createElement("tr", "", cells.map((content, index) => {
    const cell = createElement(tag, INTEGER_PATTERN.test(content) ? "number" : "", content);
    cell.dataset.column = columns[index];
    return cell;
  }));
  return createElement("table", "", [createRow("th", columns), ...rows.map((row) => createRow("td", row))]);
}

// Amounts are decimal strings that may exceed 2^53.
export const formatInteger = (value) => BigInt(value).toLocaleString("en-US");

export const formatShare = (stake, totalStake) => `${Number(((100 * stake) / totalStake).toFixed(1))}%`;

export function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${Math.round(milliseconds)} ms`;
  if (milliseconds < 120_000) return `${(milliseconds / 1000).toFixed(1)} s`;
  return `${Math.floor(milliseconds / 60_000)} min`;
}
