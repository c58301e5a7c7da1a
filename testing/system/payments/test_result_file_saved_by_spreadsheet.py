"""A spreadsheet saves a result file with a byte order mark and CRLF."""

import pytest

from cluster import Cluster
from cluster_payments import pay_rows

ROWS = [(1, 7, 5)]


@pytest.mark.bug(1079)
def test_saved_result_file_is_replaced_unless_it_has_another_column():
    with Cluster() as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "a", ROWS) == 0
        result_path = cluster.directory / "a.csv.result.csv"
        content = result_path.read_bytes()
        saved_content = "\ufeff".encode() + content.replace(b"\n", b"\r\n")
        result_path.write_bytes(saved_content)
        assert (pay_rows(cluster, "a", ROWS), result_path.read_bytes()) == (0, content)

        annotated_content = saved_content.replace(b"\r\n", b",note\r\n")
        result_path.write_bytes(annotated_content)
        assert (pay_rows(cluster, "a", ROWS), result_path.read_bytes()) == (2, annotated_content)
