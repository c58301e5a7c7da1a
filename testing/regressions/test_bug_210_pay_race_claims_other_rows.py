"""Two machines that run one unchanged file at once must not be told that its batch id belongs to other rows."""

import threading

from cluster import Cluster, finish_command
from cluster_clients import format_current_time
from polling import SETUP_TIMEOUT_S, wait_for_value
from proxies import LOOKUP_PATH, start_http_proxy
from regression import check_regression, mark_known_bug

ROW_COUNT = 200


@mark_known_bug(210)
def test_bug_210_concurrent_runs_of_one_file_succeed():
    is_delayed, is_released = threading.Event(), threading.Event()

    def delay_row_lookup(path, body, forward):
        # The preceding lookup of the batch's markers is much smaller.
        if path.startswith(LOOKUP_PATH) and len(body) > 32 * ROW_COUNT:
            is_delayed.set()
            is_released.wait(SETUP_TIMEOUT_S)
        return forward(0)

    with Cluster() as cluster:
        cluster.start_network()
        for machine in "ab":
            (cluster.directory / f"{machine}.csv").write_text(
                "to,amount\n" + "".join(f"{2 + row},1\n" for row in range(ROW_COUNT))
            )
        options = f"--batch-id=payroll-01 --created-at={format_current_time()} --from=1 --total={ROW_COUNT}"
        command = cluster.start_command(
            f"pay b.csv {options}", machine="b", nodes=[start_http_proxy(cluster, delay_row_lookup)]
        )
        wait_for_value(lambda: is_delayed.is_set() or command.poll() is not None)
        cluster.run_command(f"pay a.csv {options}")
        is_released.set()
        result = finish_command(command)
        with check_regression():
            assert result.returncode == 0, result.stderr
