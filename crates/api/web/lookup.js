// Look-up of an account or a transaction.

import { createElement, createTable, fetchJson, formatInteger, getElement, setChildren } from "./common.js";

const RECENT_ENTRY_COUNT = 8;
const STATUS_NOTES = {
  pending: "This node received the transaction. It has no result yet.",
  expired: "This node received the transaction, and its expiry height passed without execution.",
};

function createFieldList(fields) {
  const createField = ([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)];
  return createElement("dl", "", Object.entries(fields).filter(([, value]) => value != null).flatMap(createField));
}

async function lookUpAccount(id) {
  const account = await fetchJson(`accounts/${id}`);
  const fields = createFieldList({
    Account: account.id,
    Balance: formatInteger(account.balance),
    Entries: formatInteger(account.entry_count),
    Key: [createElement("code", "", account.key)],
    "At height": formatInteger(account.height),
  });
  const afterEntry = Math.max(0, account.entry_count - RECENT_ENTRY_COUNT);
  const formatEntry = (entry) => [
    entry.entry,
    formatInteger(entry.height),
    entry.counterparty ?? "",
    (entry.direction === "debit" ? "−" : "+") + formatInteger(entry.amount),
    formatInteger(entry.balance),
  ];
  const statement = await fetchJson(`accounts/${id}/statement?after_entry=${afterEntry}&limit=${RECENT_ENTRY_COUNT}`).then(
    (page) => createTable(["Entry", "Height", "Counterparty", "Amount", "Balance"], page.entries.reverse().map(formatEntry), "No entries."),
    (error) => createElement("p", "muted", error.message),
  );
  return [fields, statement];
}

async function lookUpTransaction(id) {
  const { status, message, receipt } = await fetchJson(`transactions/${id}`);
  const className = { settled: "good", rejected: "bad" }[status] ?? "warning";
  const badge = { Status: [createElement("span", `badge ${className}`, status)] };
  if (!receipt) return [createFieldList(badge), createElement("p", "muted", message ?? STATUS_NOTES[status])];
  return [createFieldList({
    ...badge,
    Reason: receipt.reason,
    Kind: receipt.kind,
    From: receipt.from,
    To: receipt.to,
    Amount: formatInteger(receipt.amount),
    Height: formatInteger(receipt.height),
    Reference: [createElement("code", "", receipt.reference)],
  })];
}

async function lookUpId(text) {
  if (/^[0-9a-f]{64}$/i.test(text)) return lookUpTransaction(text);
  if (/^[0-9]{1,10}$/.test(text)) return lookUpAccount(text);
  throw new Error(`"${text.slice(0, 80)}" is neither an account id nor a transaction id of 64 hexadecimal digits.`);
}

export function installLookup() {
  let latestRequest = 0;
  getElement("lookup-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const request = ++latestRequest;
    const elements = await lookUpId(getElement("lookup").value.trim()).catch((error) => [createElement("p", "notice bad", error.message)]);
    if (request === latestRequest) setChildren("lookup-result", elements);
  });
}
