"""A certificate must contradict the implementations of a wrong result, even if that result had Q2."""

from executor_faults import ExecutorFaultCluster
from polling import wait_for_value

FAULTY_IDS = {"flat": 0, "sharded": 1}


def test_bug_1049_wrong_result_with_q2_is_contradicted() -> None:
    with ExecutorFaultCluster("--min-implementations=2") as cluster:

        def list_voters() -> list[list[int]]:
            results = cluster.wait_for_json(0, "/v1/halt")["votes"]["results"]
            return sorted(sorted(result["validators"]) for result in results if result["result"])

        cluster.install_proxies(*FAULTY_IDS)
        for name in FAULTY_IDS:
            cluster.set_fault(name, "wrong_root")
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: list_voters() == [[0, 1], [2, 3]])
        disputed_round = cluster.wait_for_json(0, "/v1/status")["round"]
        wait_for_value(lambda: (cluster.get_status(0, "round") or 0) >= disputed_round + 2)
        swap = "swap --config=nodes/0/node.toml --operator-key=operators/0.key"
        wait_for_value(lambda: cluster.try_command(f"{swap} --to=tree").returncode == 0)
        cluster.wait_for_blocks(0, 10)
        assert cluster.wait_for_json(0, "/v1/halt")["contradicted_implementations"] == list(FAULTY_IDS.values())
        refusal = cluster.try_command(f"{swap} --to=flat")
        assert refusal.returncode != 0
        assert "a certificate has contradicted flat" in refusal.stderr
