// The notice about a halt, or about a problem of this node.

import { createElement, formatDuration, formatInteger, getElement, setChildren, setText } from "./common.js";

const HALT_CAUSES = { dispute: "executors disagree on", missing_cross_checks: "too few validators cross-check" };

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
    return ["warning", "This node is isolated", text, []];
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
  if (status.state === "live" && status.validator !== null && !status.is_voting) {
    const text = status.is_abstaining ? "It abstains, because its signing record is missing or old." : "Check its executors, signer and clock.";
    return ["warning", "This validator does not vote", text, []];
  }
  if (status.state !== "syncing") return null;
  const { sync } = status;
  const progress = sync ? ` State sync: ${sync.phase}, ${sync.completed_chunk_count} of ${sync.total_chunk_count} chunks.` : "";
  const text = `The network is at height ${formatInteger(status.network_height)}.${progress}`;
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
  setChildren("notice-items", items.map((item) => createElement("li", "", item)));
}
