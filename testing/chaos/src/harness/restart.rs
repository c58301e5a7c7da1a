//! The procedure of `docs/operating/recovery.md`, through the commands.

use std::process::Command;

use anyhow::{Result, ensure};

use super::{Harness, find_binary};

impl Harness {
    /// Restarts the chain from the highest head. Every node must be running.
    pub fn restart_chain(&mut self) -> Result<()> {
        let layout = self.devnet.get_layout().clone();
        let path = layout.get_directory().join(format!("restart-{}.json", self.get_height()));
        let build_command = |verb: &str| -> Result<Command> {
            let mut command = Command::new(find_binary("qledger")?);
            command.args(["restart", verb]).env("QLEDGER_DEVNET", layout.get_directory());
            Ok(command)
        };
        let proposal = self.wait_until("every node reports its head", self.scale_timeout(60), |_| {
            let output = run_command(build_command("propose")?.arg("--output").arg(&path));
            Ok(output.ok().filter(|output| !output.contains("NOT COLLECTED")))
        })?;
        self.log(proposal);
        for node_index in 0..self.devnet.count_nodes() {
            let key_path = layout.get_operator_key_path(node_index);
            run_command(build_command("approve")?.arg(&path).arg("--operator-key").arg(key_path))?;
        }
        self.log(run_command(build_command("apply")?.arg(&path).arg("--config").arg(layout.get_config_path(0)))?);
        Ok(())
    }
}

fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
