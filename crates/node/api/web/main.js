// Polls the node, and renders its state, key figures and evidence.

import {
  createElement, createTable, fetchJson, formatDuration, formatInteger, getElement, setChildren, setText, setToken, sleepFor,
} from "./common.js";
import { installLookup } from "./lookup.js";
import { renderNotice } from "./notice.js";
import { renderMargin, renderVotes } from "./votes.js";

const POLL_INTERVAL_MS = 700;
const ANSWER_TIMEOUT_MS = 1500;
const HISTORY_WAIT_MS = 200;
const CHART_BLOCK_COUNT = 30;
const AVERAGED_BLOCK_COUNT = 10;
const STATE_CLASSES = { live: "good", halted: "bad", forked: "bad", stalled: "bad", diverged: "warning", syncing: "warning" };

// By height, for the latest CHART_BLOCK_COUNT blocks. A block that the node does not store is null.
const blocks = new Map();
const latencies = new Map();
let firstHeight = null;
let membership = null;
let needsToken = false;
let isLoadingHistory = false;
let isMonitoringToken = false;

async function updateBlocks(height) {
  const oldestHeight = Math.max(1, height - CHART_BLOCK_COUNT);
  for (const map of [blocks, latencies]) {
    for (const key of map.keys()) if (key < oldestHeight || key > height) map.delete(key);
  }
  for (let next = height; next >= oldestHeight; next--) {
    if (blocks.has(next)) continue;
    try {
      const { time_ms: timeMs, receipt_count: receiptCount } = await fetchJson(`blocks/${next}?min_height=${next}`);
      blocks.set(next, receiptCount === null ? null : { timeMs, receiptCount });
    } catch (error) {
      if (error.code !== "history_unavailable") return;
      blocks.set(next, null);
    }
  }
}

function recordLatency(status) {
  firstHeight ??= status.height;
  // At the first height seen, the latency may end at the node's start instead of at finality.
  if (status.height <= firstHeight || status.state === "syncing" || status.finality_latency_ms === null) return;
  latencies.set(status.height, Math.min(status.finality_latency_ms, latencies.get(status.height) ?? Infinity));
}

function renderMetrics(status, isHalted) {
  setText("height", formatInteger(status.height));
  setText("finality-age", `${formatDuration(status.finality_age_ms)} ago, round ${status.round}`);
  setText("backlog", formatInteger(status.pending_count));
  setText("intake", `capacity for ${formatInteger(status.intake_capacity)} more`);

  const samples = [];
  for (let height = Math.max(0, ...blocks.keys()); blocks.get(height) && blocks.get(height - 1); height--) {
    const { receiptCount, timeMs } = blocks.get(height);
    samples.unshift({ receiptCount, intervalMs: timeMs - blocks.get(height - 1).timeMs });
  }
  const recent = samples.slice(-AVERAGED_BLOCK_COUNT);
  const sumField = (field) => recent.reduce((sum, sample) => sum + sample[field], 0);
  const rate = recent.length > 0 ? formatInteger(Math.round((1000 * sumField("receiptCount")) / sumField("intervalMs"))) : "–";
  const isCurrent = !isHalted && ["live", "diverged"].includes(status.state) && !status.is_isolated;
  setText("rate", isCurrent ? rate : isHalted ? "0" : "–");
  const maxCount = Math.max(1, ...samples.map((sample) => sample.receiptCount));
  setChildren("rate-chart", samples.map(({ receiptCount }) => {
    const column = createElement("span");
    column.style.height = `${(100 * receiptCount) / maxCount}%`;
    column.title = `${formatInteger(receiptCount)} transactions`;
    return column;
  }));

  const sorted = [...latencies.values()].sort((left, right) => left - right);
  setText("latency", !isCurrent || sorted.length === 0 ? "–" : formatDuration(sorted[Math.floor(sorted.length / 2)]));
  const interval = isCurrent && recent.length > 0 ? `median; a block every ${formatDuration(sumField("intervalMs") / recent.length)}` : "";
  setText("block-interval", isHalted ? "no block is being finalized" : interval);
}

function renderEvidence(entries) {
  const rows = entries.map(({ offender, recorded_height: recordedHeight, evidence }) => {
    const [[kind, { first }]] = Object.entries(evidence);
    const entry = membership?.validators[offender]?.entry;
    return [
      entry ? `${entry.name} (${entry.operator})` : offender,
      `${kind.replace("_", " ")} at height ${formatInteger(first.content.height)}, round ${first.content.round}`,
      recordedHeight === null ? "pending" : `block ${formatInteger(recordedHeight)}`,
    ];
  });
  setChildren("evidence", [createTable(["Validator", "Offence", "Recorded"], rows, "None.")]);
}

function renderState(state, className) {
  setText("state", state);
  getElement("state").className = `badge ${className}`;
  document.title = `qledger: ${state}`;
}

// Returns null during state sync, when the node does not follow consensus.
async function fetchHaltReport() {
  try {
    return await fetchJson("halt");
  } catch (error) {
    if (error.code === "syncing") return null;
    throw error;
  }
}

// These reads are local, so that they also work on an isolated node.
async function loadHistory(status) {
  if (isLoadingHistory || isMonitoringToken) return;
  isLoadingHistory = true;
  try {
    const query = `?min_height=${status.height}`;
    if (membership?.epoch !== status.membership_epoch) membership = (await fetchJson(`membership${query}`)).membership;
    renderEvidence((await fetchJson(`evidence${query}`)).evidence);
    await updateBlocks(status.height);
  } catch (error) {
    isMonitoringToken = error.code === "forbidden" && membership === null;
    setChildren("evidence", [createElement("p", "muted", isMonitoringToken ? "Needs a member token." : `Unavailable: ${error.message}`)]);
  }
  isLoadingHistory = false;
}

async function refreshPage() {
  const [status, halt] = await Promise.all([fetchJson("status"), fetchHaltReport()]);
  recordLatency(status);
  if (status.state !== "syncing") await Promise.race([loadHistory(status), sleepFor(HISTORY_WAIT_MS)]);
  if (status.is_isolated) renderState("isolated", "warning");
  else renderState(status.state, STATE_CLASSES[status.state]);
  const role = status.validator === null ? "observer" : `validator ${status.validator}`;
  setText("identity", `${status.network_name} · chain ${status.chain_id.slice(0, 12)} · ${role} · version ${status.software_version} (${status.software_commit})`);
  setText("rules", `Rule version ${status.rule_version}${status.supply === null ? "" : ` · supply ${formatInteger(status.supply)}`}`);
  for (const id of ["rate-note", "lookup-note"]) getElement(id).hidden = !isMonitoringToken;
  renderNotice(status, halt);
  renderMargin(halt, status.validator === null);
  renderMetrics(status, halt?.is_halted);
  if (halt) renderVotes(halt, status.validator === null);
  const executors = status.executors.map((executor) => [
    executor.implementation,
    executor.is_primary ? "primary" : "cross-check",
    executor.last_failure ? `${executor.state}; last failure: ${executor.last_failure}` : executor.state,
  ]);
  setChildren("executors", [createTable(["Implementation", "Role", "State"], executors, "None.")]);
  getElement("content").hidden = false;
}

function renderConnection(error) {
  needsToken = error?.code === "unauthorized";
  getElement("token-form").hidden = !needsToken;
  getElement("connection-error").hidden = !error || needsToken;
  getElement("content").classList.toggle("stale", Boolean(error));
  if (!error) return;
  renderState(needsToken ? "token required" : "no answer", "warning");
  setText("connection-error", `The request to the node failed, so any figures below are out of date: ${error.message}`);
}

async function pollNode() {
  if (!needsToken && !document.hidden) {
    // The request continues, so that the page still works over a slow link.
    const timer = setTimeout(renderConnection, ANSWER_TIMEOUT_MS, new Error(`no answer within ${formatDuration(ANSWER_TIMEOUT_MS)}`));
    const error = await refreshPage().then(() => null, (reason) => reason);
    clearTimeout(timer);
    renderConnection(error);
  }
  // A hidden page does not poll, so its title must state nothing.
  if (document.hidden) document.title = "qledger";
  setTimeout(pollNode, POLL_INTERVAL_MS);
}

setText("token-message", "This node requires a token. The page keeps it in memory, and sends it only to this node.");
getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  setText("token-message", "The token was not accepted.");
  // fetch throws on a header value with other characters.
  if (!/^[\x21-\x7e]+$/.test(token)) return;
  setToken(token);
  blocks.clear();
  membership = null;
  isMonitoringToken = false;
  needsToken = false;
  getElement("token-form").hidden = true;
});
installLookup();
pollNode();
