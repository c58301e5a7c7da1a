// The notice about a halt, or about a problem of this node.

import { createElement, formatDuration, formatInteger, getElement, hasToken, setChildren, setText } from "./common.js";

const HALT_CAUSES = {
  dispute: "executors disagree on",
  missing_batches: "batches are missing for",
  missing_cross_checks: "too few validators cross-check",
  missing_votes: "too few validators vote on",
};

const quoteArgument = (text) => (/^[\w./:-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

const formatSentence = (text) => (text ? `${text[0].toUpperCase()}${text.slice(1)}.` : "");

function createSwapCommand(implementation) {
  const words = [
    "qledger", "swap", "--from", implementation, "--operator-key", getElement("operator-key").value,
    "--genesis", getElement("genesis-path").value, "--node", new URL(".", location.href).href.slice(0, -1),
  ];
  // One element per word, so that no line breaks after an option's hyphens.
  return createElement("code", "command", words.flatMap((word) => [" ", createElement("span", "", quoteArgument(word))]).slice(1));
}

// `item` is text, or one of the halt report's `next_steps`.
const createItem = (item) => createElement("li", "", item.text ? [item.text, ...item.swap_from.map(createSwapCommand)] : item);

// Returns [class name, title, text, list items], or null if nothing needs attention.
function describeProblem(status, halt) {
  if (status.state === "forked") {
    return ["bad", "The chain has forked", "This node has stopped, and answers no reads or submissions.", halt?.remedies ?? []];
  }
  if (status.state === "stalled") {
    return ["bad", "This node is stalled", "It does not know the network's state. Its operator should check the disk and the signer.", []];
  }
  if (status.is_isolated) {
    const text = `It is connected to ${status.connected_validator_count} other validators, too few to know whether the network `
      + "finalizes blocks. Check its connections, and ask another node.";
    return ["warning", "This node is isolated", status.validator === null ? formatSentence(status.problem) : text, []];
  }
  if (halt?.is_halted) {
    const cause = HALT_CAUSES[halt.cause] ?? "no certificate has arrived for";
    const text = `Nothing has been confirmed for ${formatDuration(halt.finality_age_ms)}. Submissions stay pending, and reads `
      + `answer from height ${formatInteger(halt.height)}. ${formatSentence(status.problem)}`;
    return ["bad", `Finality has stopped: ${cause} block ${formatInteger(halt.votes.height)}`, text, halt.next_steps];
  }
  if (status.state === "diverged") {
    const text = "The node does not vote, and serves only certified data. Its operator can swap the executor.";
    return ["warning", "This node's executor contradicted a certificate", text, []];
  }
  if (status.state === "live" && status.validator !== null && !status.is_voting) {
    return ["warning", "This validator does not vote", formatSentence(status.problem), []];
  }
  if (status.state !== "syncing") return status.problem && ["warning", "This node's service is limited", formatSentence(status.problem), []];
  const { sync } = status;
  const progress = sync ? ` State sync: ${sync.phase}, ${sync.completed_chunk_count} of ${sync.total_chunk_count} chunks.` : "";
  const height = status.network_height > 0 ? `has reached height ${formatInteger(status.network_height)}` : "has reported no height yet";
  const text = `The network ${height}.${progress} ${formatSentence(status.problem)}`;
  return ["warning", "This node is catching up", text, sync?.rejected_peers ?? []];
}

export function renderNotice(status, halt) {
  const problem = describeProblem(status, halt);
  getElement("notice").hidden = !problem;
  if (!problem) return;
  const [className, title, text, items] = problem;
  getElement("notice").className = `notice ${className}`;
  setText("notice-title", title);
  setText("notice-text", text);
  setText("notice-summary", className === "bad" ? "What would restore finality" : "Rejected peers");
  getElement("notice-details").hidden = items.length === 0;
  setChildren("notice-items", items.map(createItem));
  const hasCommand = items.some((item) => item.swap_from?.length > 0);
  getElement("command-options").hidden = !hasCommand;
  getElement("command-options").oninput = () => renderNotice(status, halt);
  getElement("command-environment").hidden = !hasCommand || !hasToken();
  const findings = halt?.findings ?? [];
  getElement("findings-section").hidden = findings.length === 0;
  setChildren("findings", findings.map(createItem));
}
