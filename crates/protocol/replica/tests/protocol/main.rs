//! Drives one replica with scripted events, for rules that the simulator does not assert or rarely reaches.

mod batch_fetches;
mod blocked_lanes;
mod catch_up;
mod collectors;
mod disputes;
mod double_proposals;
mod durable_prevotes;
mod fixture;
mod former_keys;
mod forward_limits;
mod forwarding;
mod lost_backlogs;
mod operator_commands;
mod peer_budgets;
mod pending_changes;
mod proposals;
mod regressions;
mod restart_time;
mod restarts;
mod rounds;
mod status;
mod stored_evidence;
mod transaction_counts;
mod vote_requests;
