//! Makes the stores of a cluster old and cold: aged backlogs, slow reads and an empty page cache.

use std::collections::BTreeMap;
use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use itertools::Itertools;
use ruvo_cluster::LocalNode;
use ruvo_relay::admin::RelayStatus;

use super::local_relay::LocalRelay;
use super::node_sampler::NodeSampler;
use super::{Coordinator, supervise_run};
use crate::report::Counters;
use crate::schedule::Phase;
use crate::workload::DiskSpec;

/// With these settings of `[node]`, a checkpoint begins at the least size that a node accepts, and is written at once.
/// `scripts/scale-run` gives the same to the nodes of an existing cluster.
const AGING_SETTINGS: &str = "checkpoint_bytes = 4096\ncheckpoint_delay = '0s'";
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Coordinator<'_> {
    /// Preloads the backlogs on nodes with the aging settings, which then restart with their own. No device may be online.
    pub fn age_backlogs(&mut self, node_sampler: &NodeSampler) -> anyhow::Result<()> {
        self.log_progress("aging the backlogs");
        let Some(relay) = self.relay else {
            self.preload_with_checkpoints(node_sampler)?;
            return self.wait_for_external_restart(node_sampler);
        };
        let mut original_texts = BTreeMap::new();
        relay.restart_nodes(|node| {
            original_texts.insert(node.index(), apply_aging_settings(node)?);
            Ok(())
        })?;
        relay.machines.update_disks(|disk| disk.skips_syncs = true);
        self.preload_with_checkpoints(node_sampler)?;
        relay.machines.update_disks(|disk| disk.skips_syncs = false);
        relay.restart_nodes(|node| Ok(fs::write(node.config_path(), &original_texts[&node.index()])?))
    }

    fn preload_with_checkpoints(&mut self, node_sampler: &NodeSampler) -> anyhow::Result<()> {
        self.run_untimed_phase(Phase::Preload)?;
        if let Some(write_count) = node_sampler.count_store_writes() {
            self.log_progress(&format!("the nodes have committed {write_count} writes to their stores"));
        }
        Ok(())
    }

    /// Waits until every node of an existing cluster has been ready in a new process.
    fn wait_for_external_restart(&self, node_sampler: &NodeSampler) -> anyhow::Result<()> {
        let wait = || {
            std::thread::sleep(RESTART_POLL_INTERVAL);
            supervise_run(None, self.is_interrupted)
        };
        let find_pid = |node, is_expected: &dyn Fn(&RelayStatus) -> bool| loop {
            match node_sampler.fetch_status(node).filter(is_expected) {
                Some(status) => return anyhow::Ok(status.pid),
                None => wait()?,
            }
        };
        let nodes = node_sampler.nodes();
        let old_pids: Vec<_> = nodes.iter().map(|node| find_pid(node, &|_| true)).try_collect()?;
        self.log_progress("waiting until every node has restarted without the aging settings");
        for (node, old_pid) in nodes.iter().zip(old_pids) {
            find_pid(node, &|status| status.pid != old_pid && status.node.ready)?;
        }
        Ok(())
    }
}

/// Returns the previous text of the node's configuration. That may be of another version, so it is edited as a table.
fn apply_aging_settings(node: &LocalNode) -> anyhow::Result<String> {
    let text = fs::read_to_string(node.config_path())?;
    let mut config: toml::Table = text.parse()?;
    let mut options = config.get("node").and_then(toml::Value::as_table).cloned().unwrap_or_default();
    options.extend(AGING_SETTINGS.parse::<toml::Table>()?);
    config.insert("node".to_owned(), options.into());
    fs::write(node.config_path(), config.to_string())?;
    Ok(text)
}

/// Calls `run_traffic` while the disks behave as `spec` describes. Also returns the delayed reads by thread name.
pub fn run_with_disk_model<T>(
    relay: &LocalRelay,
    spec: &DiskSpec,
    run_traffic: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<(T, Counters)> {
    let delays = [spec.read_delay_ms, spec.sync_delay_ms].map(|delay_ms| Duration::from_secs_f64(delay_ms / 1e3));
    relay.machines.update_disks(|disk| {
        [disk.read_delay, disk.sync_delay] = delays;
        disk.read_counts.clear();
    });
    let eviction_interval = spec.eviction_interval_s.map_or(Duration::MAX, Duration::from_secs_f64);
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let value = std::thread::scope(|scope| {
        let eviction_thread = scope.spawn(move || {
            while stop_receiver.recv_timeout(eviction_interval) == Err(RecvTimeoutError::Timeout) {
                relay.evict_page_cache(false)?;
            }
            anyhow::Ok(())
        });
        let result = run_traffic();
        drop(stop_sender);
        eviction_thread.join().expect("the eviction does not panic").and(result)
    })?;
    let mut read_counts = Counters::new();
    relay.machines.update_disks(|disk| {
        [disk.read_delay, disk.sync_delay] = [Duration::ZERO; 2];
        disk.read_counts.iter().for_each(|(name, count)| *read_counts.entry(name.clone()).or_default() += count);
    });
    Ok((value, read_counts))
}
