"""A cluster whose executors' faults change at run time."""

import shutil
import sys
import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path

from cluster import Cluster
from devnet_process import find_program


class ExecutorFaultCluster(Cluster):
    def install_proxies(self, *names: str, indexes: Sequence[int] = ()) -> None:
        (self.directory / "faults").mkdir()
        script_path = shutil.copy(Path(__file__).with_name("executor_proxy.py"), self.directory / "faults")
        interpreter_path = Path(sys.executable).resolve()
        for name in names:
            self.set_fault(name, "")
            program = find_program(f"qledger-executor-{name}")
            arguments = ["-I", "-S", script_path, program, self.directory / "faults" / name]
            settings = {f"executors.{name}.path": interpreter_path, f"executors.{name}.arguments": arguments}
            self.configure_nodes(settings, *indexes)

    def set_fault(self, name: str, fault: str) -> None:
        path = self.directory / "faults/next"
        path.write_text(fault)
        path.rename(path.with_name(name))

    def start_nodes(self, *indexes: int, environment: Mapping[str, str] = {}) -> None:
        read_paths = {"QLEDGER_EXECUTOR_READ_PATHS": str(self.directory / "faults")}
        super().start_nodes(*indexes, environment={**read_paths, **environment})

    def enable_standing_swaps(self, after_ms: int) -> None:
        for index in self.indexes:
            command_line = f"swap standing --validator={index} --after-ms={after_ms} --operator-key"
            table = self.run_command(command_line, self.get_operator_key_path(index), nodes=[])
            settings = tomllib.loads(table)["replica"]["standing_swap"]
            self.configure_nodes({f"replica.standing_swap.{key}": value for key, value in settings.items()}, index)
