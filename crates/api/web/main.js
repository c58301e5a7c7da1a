// Polls the node, and renders its state, key figures and evidence.

import {
  createElement, createTable, fetchJson, formatDuration, formatInteger, getElement, setChildren, setText, setToken,
} from "./common.js";
import { installLookup } from "./lookup.js";
import { renderVotes } from "./votes.js";

const POLL_INTERVAL_MS = 700;
const CHART_BLOCK_COUNT = 30;
const AVERAGED_BLOCK_COUNT = 10;
const HALT_CAUSES = { dispute: "executors disagree on", missing_cross_checks: "too few validators cross-check" };
const STATE_CLASSES = { live: "good", halted: "bad", forked: "bad", diverged: "warning", syncing: "warning" };

// By height, for the latest CHART_BLOCK_COUNT blocks. A block that the node does not store is null.
const blocks = new Map();
const latencies = new Map();
let firstHeight = null;
let membership = null;
let needsToken = false;

async function updateBlocks(height) {
  const oldestHeight = Math.max(1, height - CHART_BLOCK_COUNT);
  for (const map of [blocks, latencies]) {
    for (const key of map.keys()) if (key < oldestHeight || key > height) map.delete(key);
  }
  for (let next = height; next >= oldestHeight; next--) {
    if (blocks.has(next)) continue;
    try {
      const { time_ms: timeMs, receipt_count: receiptCount } = await fetchJson(`blocks/${next}`);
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
  setText("backlog", formatInteger(status.backlog_count));
  setText("intake", `capacity for ${formatInteger(status.intake_capacity)} more`);

  const samples = [];
  for (let height = status.height; blocks.get(height) && blocks.get(height - 1); height--) {
    const { receiptCount, timeMs } = blocks.get(height);
    samples.unshift({ receiptCount, intervalMs: timeMs - blocks.get(height - 1).timeMs });
  }
  const recent = samples.slice(-AVERAGED_BLOCK_COUNT);
  const sumField = (field) => recent.reduce((sum, sample) => sum + sample[field], 0);
  const rate = recent.length > 0 ? formatInteger(Math.round((1000 * sumField("receiptCount")) / sumField("intervalMs"))) : "–";
  setText("rate", isHalted ? "0" : rate);
  const maxCount = Math.max(1, ...samples.map((sample) => sample.receiptCount));
  setChildren("rate-chart", samples.map(({ receiptCount }) => {
    const column = createElement("span");
    column.style.height = `${(100 * receiptCount) / maxCount}%`;
    column.title = `${formatInteger(receiptCount)} transactions`;
    return column;
  }));

  const sorted = [...latencies.values()].sort((left, right) => left - right);
  setText("latency", isHalted || sorted.length === 0 ? "–" : formatDuration(sorted[Math.floor(sorted.length / 2)]));
  const interval = recent.length > 0 ? `median; a block every ${formatDuration(sumField("intervalMs") / recent.length)}` : "";
  setText("block-interval", isHalted ? "no block is being finalized" : interval);
}

// Returns [class name, title, text, list items], or null if nothing needs attention.
function describeProblem(status, halt) {
  if (status.state === "forked") {
    return ["bad", "The chain has forked", "This node has stopped, and answers no reads or submissions.", halt?.remedies ?? []];
  }
  if (halt?.is_halted) {
    const cause = HALT_CAUSES[halt.cause] ?? "too few validators vote on";
    const text = `Nothing has been confirmed for ${formatDuration(halt.finality_age_ms)}. Submissions stay pending, and reads `
      + `answer from height ${formatInteger(halt.height)}.`;
    return ["bad", `Finality has stopped: ${cause} block ${formatInteger(halt.votes.height)}`, text, halt.remedies];
  }
  if (status.state === "diverged") {
    const text = "The node does not vote, and serves only certified data. Its operator can swap the executor.";
    return ["warning", "This node's executor contradicted a certificate", text, []];
  }
  if (status.state !== "syncing") return null;
  const { sync } = status;
  const progress = sync ? ` State sync: ${sync.phase}, ${sync.completed_chunk_count} of ${sync.total_chunk_count} chunks.` : "";
  const text = `The network is at height ${formatInteger(status.network_height)}.${progress}`;
  return ["warning", "This node is catching up", text, sync?.rejected_peers ?? []];
}

function renderNotice(problem) {
  getElement("notice").hidden = !problem;
  if (!problem) return;
  const [className, title, text, items] = problem;
  getElement("notice").className = `notice ${className}`;
  setText("notice-title", title);
  setText("notice-text", text);
  setText("notice-summary", className === "bad" ? "What would restore finality" : "Rejected peers");
  getElement("notice-details").hidden = items.length === 0;
  setChildren("notice-items", items.map((item) => createElement("li", "", item)));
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

async function refreshPage() {
  const [status, halt] = await Promise.all([fetchJson("status"), fetchHaltReport()]);
  recordLatency(status);
  if (status.state !== "syncing") {
    if (membership?.epoch !== status.membership_epoch) membership = (await fetchJson("membership")).membership;
    renderEvidence((await fetchJson("evidence")).evidence);
    await updateBlocks(status.height);
  }
  renderState(status.state, STATE_CLASSES[status.state]);
  const role = status.validator === null ? "observer" : `validator ${status.validator}`;
  setText("identity", `${status.network_name} · chain ${status.chain_id.slice(0, 12)} · ${role} · version ${status.software_version}`);
  renderNotice(describeProblem(status, halt));
  renderMetrics(status, halt?.is_halted);
  if (halt && membership) renderVotes(halt, membership);
  const executors = status.executors.map((executor) => [
    executor.implementation,
    executor.is_primary ? "primary" : "cross-check",
    executor.last_failure ? `${executor.state}; last failure: ${executor.last_failure}` : executor.state,
  ]);
  setChildren("executors", [createTable(["Implementation", "Role", "State"], executors, "None.")]);
  getElement("content").hidden = false;
}

async function pollNode() {
  if (!needsToken && !document.hidden) {
    const error = await refreshPage().then(() => null, (reason) => reason);
    needsToken = error?.code === "unauthorized";
    getElement("token-form").hidden = !needsToken;
    getElement("connection-error").hidden = !error || needsToken;
    getElement("content").classList.toggle("stale", Boolean(error));
    if (error) {
      renderState(needsToken ? "token required" : "no answer", "warning");
      setText("connection-error", `The request to the node failed, so any figures below are out of date: ${error.message}`);
    }
  }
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
  needsToken = false;
  getElement("token-form").hidden = true;
});
installLookup();
pollNode();
