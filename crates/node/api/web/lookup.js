// Look-up of an account, a transaction, a payment or a block. The shown result is kept current.

import { createElement, createTable, fetchJson, formatInteger, getElement, setChildren, sleepFor } from "./common.js";

const MAX_ACCOUNT_ID = 2 ** 32 - 1;
const RECENT_ENTRY_COUNT = 8;
const REFRESH_INTERVAL_MS = 1000;
const STATUS_NOTES = {
  pending: "This node received the transaction. It has no result yet.",
};
const ORDER_NOTES = {
  pending: "This order has no outcome yet.",
  expired: "This order was never executed, and never will be.",
  unknown: "This node cannot state this order's outcome.",
};

function createFieldList(fields) {
  const createField = ([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)];
  return createElement("dl", "", Object.entries(fields).filter(([, value]) => value != null).flatMap(createField));
}

const createCode = (text) => [createElement("code", "", text)];

const formatFrozen = (frozen) => frozen && (["debits", "credits"].filter((side) => frozen[side]).join(" and ") || "nothing");

async function lookUpAccount(readJson, id) {
  const account = await readJson(`accounts/${id}`);
  const fields = createFieldList({
    Account: account.id,
    Balance: formatInteger(account.balance),
    Held: formatInteger(account.held),
    Entries: formatInteger(account.entry_count),
    Member: account.member,
    Frozen: formatFrozen(account.frozen),
    Key: createCode(account.key),
    "At height": formatInteger(account.height),
  });
  const afterEntry = Math.max(0, account.entry_count - RECENT_ENTRY_COUNT);
  const formatEntry = (entry) => [
    entry.entry,
    formatInteger(entry.height),
    entry.operation,
    entry.counterparty ?? "",
    (entry.amount === "0" ? "" : { debit: "−", credit: "+" }[entry.direction]) + formatInteger(entry.amount),
    formatInteger(entry.balance),
  ];
  const statement = await readJson(`accounts/${id}/statement?after_entry=${afterEntry}&limit=${RECENT_ENTRY_COUNT}`).then(
    (page) => createTable(["Entry", "Height", "Kind", "Counterparty", "Amount", "Balance"], page.entries.reverse().map(formatEntry), "No entries."),
    (error) => createElement("p", "muted", error.message),
  );
  return [fields, statement];
}

function createStatusBadge(status) {
  return [createElement("span", `badge ${{ settled: "good", posted: "good", rejected: "bad" }[status] ?? "warning"}`, status)];
}

// The node interprets the receipts (spec/payment-view.md). This only prints its view.
function createPayment(view) {
  const formatOptional = (value) => (value == null ? null : formatInteger(value));
  const hasAmount = (view.payer ?? view.payee) !== null;
  const fields = createFieldList({
    Status: createStatusBadge(view.state),
    Reason: view.reason,
    Kind: view.operation,
    From: view.payer,
    To: view.payee,
    Account: view.account,
    [view.hold_reference ? "Reserved" : "Amount"]: hasAmount ? formatInteger(view.amount) : null,
    Paid: hasAmount ? formatOptional(view.paid) : null,
    Held: view.hold_reference && formatOptional(view.held),
    Returned: view.hold_reference && formatOptional(view.returned),
    Height: formatInteger(view.height),
    "Released at": formatOptional(view.released_height),
    "Signed by": view.from === view.payer ? null : view.from,
    Reference: createCode(view.reference),
    Hold: view.hold_reference && view.hold_reference !== view.reference ? createCode(view.hold_reference) : null,
    Transaction: createCode(view.id),
  });
  const legs = view.legs.map((leg) => [leg.to, formatInteger(leg.amount), leg.reason ?? ""]);
  const duplicate = view.duplicate?.is_retry === false ? [
    createFieldList({ Status: createStatusBadge("not executed"), Height: formatInteger(view.duplicate.height), Transaction: createCode(view.duplicate.id) }),
    createElement("p", "muted", "Another transaction used its reference:"),
  ] : [];
  return [createElement("p", "", view.summary), ...duplicate, fields, ...(legs.length ? [createTable(["To", "Amount", "Reason"], legs)] : [])];
}

async function lookUpTransaction(readJson, id) {
  const { status, message, view } = await readJson(`transactions/${id}`);
  if (view) return createPayment(view);
  return [createFieldList({ Status: createStatusBadge(status) }), createElement("p", "muted", message ?? STATUS_NOTES[status])];
}

async function lookUpPayment(readJson, account, reference, createdMs) {
  const answer = await readJson(`accounts/${account}/payments/${reference}${createdMs ? `?created_ms=${createdMs}` : ""}`);
  const { status, view, height, known_from: knownFrom, other_receipt: other } = answer;
  if (view) return createPayment(view);
  if (createdMs) {
    const otherNote = other ? ` Its reference was used by transaction ${other.id}, which may be a payment.` : "";
    return [createFieldList({ Status: createStatusBadge(status) }), createElement("p", "muted", ORDER_NOTES[status] + otherNote)];
  }
  const note = `No block from ${formatInteger(knownFrom)} to ${formatInteger(height)} has a unique payment with this reference. It may be pending.`;
  return [createFieldList({ Status: createStatusBadge("unknown") }), createElement("p", "muted", note)];
}

async function lookUpBlock(readJson, height) {
  const block = await readJson(`blocks/${height.replaceAll(",", "")}`);
  return [createFieldList({
    Block: formatInteger(block.height),
    Time: new Date(block.time_ms).toISOString(),
    Round: block.certificate?.round,
    Receipts: block.receipt_count === null ? null : formatInteger(block.receipt_count),
    Hash: createCode(block.hash),
    "State root": createCode(block.state_root),
    "Receipts root": createCode(block.receipts_root),
  })];
}

const LOOKUPS = [
  [/^([0-9a-f]{64})$/i, lookUpTransaction],
  [/^(?:account\s*)?([0-9]{1,10})$/i, lookUpAccount],
  [/^(?:block\s*|#)([0-9][0-9,]{0,25})$/i, lookUpBlock],
  [/^(?:account\s*)?([0-9]{1,10})[\s/,;]+([0-9a-f-]{32,36})(?:[\s/,;]+([0-9]{1,18}))?$/i, lookUpPayment],
];

async function lookUpText(text) {
  for (const [pattern, lookUpMatch] of LOOKUPS) {
    const match = pattern.exec(text);
    if (!match) continue;
    if ([lookUpAccount, lookUpPayment].includes(lookUpMatch) && Number(match[1]) > MAX_ACCOUNT_ID) {
      throw new Error(`account ${match[1]} does not exist: the highest possible id is ${MAX_ACCOUNT_ID}`);
    }
    return lookUpMatch(fetchJson, ...match.slice(1)).catch(async (error) => {
      if (error.code !== "partitioned") throw error;
      const { height } = await fetchJson("status");
      const readLocally = (path) => fetchJson(`${path}${path.includes("?") ? "&" : "?"}min_height=${height}`);
      const note = `As of this node's block ${formatInteger(height)}. Too few validators confirm that it is the latest, so this may be stale.`;
      return [createElement("p", "notice warning", note), ...await lookUpMatch(readLocally, ...match.slice(1))];
    });
  }
  throw new Error(`"${text.slice(0, 80)}" is neither an account id, a transaction id of 64 hexadecimal digits, "block" and a height, `
    + "nor an account id and a reference.");
}

export function installLookup() {
  let latestRequest = 0;
  getElement("lookup-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const [request, text] = [++latestRequest, getElement("lookup").value.trim()];
    setChildren("lookup-result", []);
    while (request === latestRequest) {
      if (!document.hidden) {
        const elements = await lookUpText(text).catch((error) => [createElement("p", "notice bad", error.message)]);
        if (request === latestRequest) setChildren("lookup-result", elements);
      }
      await sleepFor(REFRESH_INTERVAL_MS);
    }
  });
}
