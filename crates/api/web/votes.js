// Stake and votes by implementation, against Q1 to Q3 of spec/consensus.md.

import { createElement, createTable, formatInteger, formatShare, getElement, setChildren, setText } from "./common.js";

// Each segment is [class name, CSS property, fraction of the bar's width].
function createBar(className, segments) {
  const createSegment = ([segmentClass, property, fraction]) => {
    const segment = createElement("span", segmentClass);
    segment.style[property] = `${100 * Math.min(fraction, 1)}%`;
    return segment;
  };
  return createElement("div", `bar ${className}`, segments.map(createSegment));
}

function createClauseRow(name, holds, fraction, threshold, text) {
  const className = holds ? "good" : "bad";
  return [
    createElement("span", "", name),
    createBar(className, [["", "width", fraction], ["threshold", "left", threshold]]),
    createElement("span", "muted", text),
    createElement("span", `badge ${className}`, holds ? "holds" : "fails"),
  ];
}

function createClauseRows(evaluation, parameters) {
  const { total_stake: total, voted_stake: voted, implementations: tallies } = evaluation;
  const agreeingCount = tallies.filter((tally) => tally.agrees).length;
  const requiredCount = parameters.min_implementations;
  const independent = Math.min(...tallies.map((tally) => tally.independent_stake));
  return [
    ["Q1 Supermajority", evaluation.has_supermajority, voted / total, 2 / 3, `${formatShare(voted, total)}, needs over ⅔`],
    ["Q2 Diversity", evaluation.has_diversity, agreeingCount / tallies.length, requiredCount / tallies.length,
      `${agreeingCount} of ${tallies.length}, needs ${requiredCount}`],
    ["Q3 Independence", evaluation.has_independence, independent / total, 1 / 3, `${formatShare(independent, total)}, needs ⅓`],
  ].flatMap((row) => createClauseRow(...row));
}

function createImplementationRows(report, names) {
  const { total_stake: total, implementations: tallies } = report.evaluation;
  return tallies.flatMap((tally, id) => {
    const [voted, registered] = [report.stake_by_implementation[names[id]] ?? 0, tally.registered_stake];
    return [
      createElement("span", "", names[id]),
      createBar(`implementation-${id % 4}`, [["registered", "width", registered / total], ["", "width", voted / total]]),
      createElement("span", "muted", `${formatShare(voted, total)} voted, ${formatShare(registered, total)} staked`),
      tally.agrees ? createElement("span", "badge", "agrees") : createElement("span"),
    ];
  });
}

function createResultCard(report, names, parameters) {
  const { result, failed_clauses: failedClauses } = report;
  const shortenHash = (hash) => hash.slice(0, 12);
  const title = result
    ? [createElement("span", "", "State root "), createElement("code", "", shortenHash(result.state_root))]
    : "No result from the executor";
  const outputs = result ? ` · receipts ${shortenHash(result.receipts_root)} · write set ${shortenHash(result.write_set_digest)}` : "";
  const hasQuorum = result && failedClauses.length === 0;
  const card = createElement("article", "card", [
    createElement("div", "result-heading", [
      createElement("h3", "", title),
      createElement("span", `badge ${hasQuorum ? "good" : "bad"}`, hasQuorum ? "quorum" : "no quorum"),
    ]),
    createElement("small", "", `Block ${shortenHash(report.block_hash)}${outputs}`),
    createElement("div", "result-rows", createImplementationRows(report, names)),
  ]);
  if (result) card.append(createElement("div", "result-rows clauses", createClauseRows(report.evaluation, parameters)));
  return card;
}

// A node without a margin is syncing, stalled or isolated, so its view of the votes says nothing about other validators.
export function renderMargin(halt) {
  const isKnown = halt?.margin_stake != null;
  getElement("votes").hidden = !isKnown;
  setText("margin", isKnown ? formatShare(halt.margin_stake, halt.total_stake) : "–");
  if (!isKnown) return;
  const missing = (halt.is_halted ? halt.votes.missing_operators : halt.unavailable_operators).map(
    ({ operator, stake, validator_names: names }) => `${operator} (${formatShare(stake, halt.total_stake)}: ${names.join(", ")})`,
  );
  setText("missing-operators", missing.length > 0 ? `No vote seen from ${missing.join(", ")}.` : "");
}

export function renderVotes(halt, membership) {
  const votes = halt.is_halted ? halt.votes : (halt.previous_votes ?? halt.votes);
  setText("votes-title", `${votes.results.length > 1 ? "Competing results" : "Votes"} at height ${formatInteger(votes.height)}`);
  const cards = votes.results.map((report) => createResultCard(report, halt.implementations, membership.parameters));
  setChildren("results", cards.length > 0 ? cards : [createElement("p", "card muted", "No validator has voted for a block.")]);

  const formatStake = ({ stake }) => formatShare(stake, halt.total_stake);
  const listVoters = (report) => halt.implementations.filter((name) => report.stake_by_implementation[name] > 0);
  const formatResult = (report) => `${listVoters(report).join(" + ")} (${formatStake(report)})`;
  const disputes = halt.disputes.map(({ height, results }) => [formatInteger(height), results.map(formatResult).join(" against ")]);
  setChildren("disputes", [createTable(["Height", "Results"], disputes, "None at a finalized height.")]);
}
