// Stake and votes by implementation, against Q1 to Q3 of spec/consensus.md.

import { createElement, createTable, formatInteger, formatShare, getElement, setChildren, setText } from "./common.js";

// Each level is [upper bound, class name, label]. QledgerThinQuorumMargin fires below the last bound.
const MARGIN_LEVELS = [[0.02, "bad", "critical"], [0.04, "warning", "thin"]];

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

function createClauseRows(evaluation, requiredCount) {
  const { total_stake: total, voted_stake: voted, implementations: tallies } = evaluation;
  const agreeingCount = tallies.filter((tally) => tally.agrees).length;
  const independent = Math.min(...tallies.map((tally) => tally.independent_stake));
  return [
    ["Q1 Supermajority", evaluation.has_supermajority, voted / total, 2 / 3, `${formatShare(voted, total)}, needs over ⅔`],
    ["Q2 Diversity", evaluation.has_diversity, agreeingCount / tallies.length, requiredCount / tallies.length,
      `${agreeingCount} of ${tallies.length}, needs ${requiredCount}`],
    ["Q3 Independence", evaluation.has_independence, independent / total, 1 / 3, `${formatShare(independent, total)}, needs ⅓`],
  ].flatMap((row) => createClauseRow(...row));
}

// A swap moves stake only for the result that its validator voted for, so the reports of one height can differ.
function describeStake(reports, report, id) {
  const getStake = ({ evaluation }) => evaluation.implementations[id].registered_stake;
  const isShared = reports.every((other) => getStake(other) === getStake(report));
  return `${formatShare(getStake(report), report.evaluation.total_stake)} ${isShared ? "staked" : "counted for this result, given its voters' swaps"}`;
}

function createImplementationRows(reports, report, names) {
  const { total_stake: total, implementations: tallies } = report.evaluation;
  return tallies.flatMap((tally, id) => {
    const [voted, registered] = [report.stake_by_implementation[names[id]] ?? 0, tally.registered_stake];
    return [
      createElement("span", "", names[id]),
      createBar(`implementation-${id % 4}`, [["registered", "width", registered / total], ["", "width", voted / total]]),
      createElement("span", "muted", `${formatShare(voted, total)} voted, ${describeStake(reports, report, id)}`),
      tally.agrees ? createElement("span", "badge", "agrees") : createElement("span"),
    ];
  });
}

function createResultCard(reports, report, names, requiredCount) {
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
    createElement("div", "result-rows", createImplementationRows(reports, report, names)),
  ]);
  if (result) card.append(createElement("div", "result-rows clauses", createClauseRows(report.evaluation, requiredCount)));
  return card;
}

// A node without a margin or unavailable operators is syncing, stalled or isolated, so its view of the votes says nothing
// about other validators.
export function renderMargin(halt, isObserver) {
  const isKnown = halt?.margin_stake != null;
  const hasView = isKnown || halt?.unavailable_operators?.length > 0;
  getElement("votes").hidden = !hasView || isObserver;
  const [, className, label] = MARGIN_LEVELS.find(([bound]) => isKnown && halt.margin_stake < bound * halt.total_stake) ?? [0, "", ""];
  getElement("margin-card").className = `card ${className}`;
  getElement("margin-level").hidden = !label;
  setText("margin-level", halt?.is_halted ? "halted" : label);
  setText("margin", isKnown ? formatShare(halt.margin_stake, halt.total_stake) : "–");
  if (!hasView) return;
  const missing = (halt.is_halted ? halt.votes.missing_operators : halt.unavailable_operators).map(
    ({ operator, stake, validator_names: names }) => `${operator} (${formatShare(stake, halt.total_stake)}: ${names.join(", ")})`,
  );
  setText("missing-operators", missing.length > 0 ? `No vote seen from ${missing.join(", ")}.` : "");
}

export function renderVotes(halt, isObserver) {
  const votes = halt.is_halted ? halt.votes : (halt.previous_votes ?? halt.votes);
  setText("votes-title", `${votes.results.length > 1 ? "Competing results" : "Votes"} at height ${formatInteger(votes.height)}`);
  const cards = votes.results.map((report) => createResultCard(votes.results, report, halt.implementations, halt.min_implementations));
  setChildren("results", cards.length > 0 ? cards : [createElement("p", "card muted", "No validator has voted for a block.")]);

  const formatStake = ({ stake, evaluation }) => formatShare(stake, evaluation.total_stake);
  const listVoters = (report) => halt.implementations.filter((name) => report.stake_by_implementation[name] > 0);
  const formatResult = (report) => `${listVoters(report).join(" + ") || "an executor of this node"} (${formatStake(report)})`;
  const disputes = halt.disputes.map(({ height, results }) => [formatInteger(height), results.map(formatResult).join(" against ")]);
  const emptyText = isObserver ? "Unknown: an observer gets no votes." : "None at a finalized height.";
  setChildren("disputes", [createTable(["Height", "Results"], disputes, emptyText)]);
}
