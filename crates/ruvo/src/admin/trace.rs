//! `ruvo admin trace-message`.

use std::time::{Duration, SystemTime};

use anyhow::anyhow;
use ruvo_client::OperationId;
use ruvo_cluster::Administrator;
use ruvo_protocol::{DeviceAddress, derive_trace_id};
use ruvo_relay::admin::{EnvelopeState, SendStage, TraceEntry, TraceEvent};
use serde_json::json;

use crate::output::{Failure, Output};

pub fn parse_trace_id(text: &str) -> Result<u64, &'static str> {
    match text.parse::<OperationId>() {
        Ok(message_id) => Ok(derive_trace_id(message_id.0)),
        Err(_) => u64::from_str_radix(text, 16)
            .ok()
            .filter(|_| text.len() == 16)
            .ok_or("expected 32 or 16 hexadecimal digits"),
    }
}

pub fn print_trace(administrator: &Administrator, trace_id: u64, output: Output) -> Result<(), Failure> {
    let (mut entries, mut unreachable_nodes) = (Vec::new(), Vec::new());
    for (node_id, result) in administrator.trace_sends(trace_id) {
        match result {
            Ok(node_entries) => entries.extend(node_entries),
            Err(error) => {
                eprintln!("warning: the trace lacks node {node_id}: {:#}", anyhow!(error));
                unreachable_nodes.push(node_id);
            }
        }
    }
    if entries.is_empty() {
        let error = anyhow!(
            "no node remembers trace ID {trace_id:016x}: the relay never accepted the message, or its nodes have \
             restarted or have recorded node.trace_capacity later steps"
        );
        return Err(Failure { code: "not_found".to_owned(), error });
    }
    entries.sort_by_key(|entry| (!matches!(entry.event, TraceEvent::Accepted { .. }), entry.time_ms));
    let result = json!({"steps": entries, "unreachable_nodes": unreachable_nodes});
    output.print_result(&result, || entries.iter().map(format_entry).collect::<Vec<_>>().join("\n"))
}

fn format_entry(entry: &TraceEntry) -> String {
    const MOVED: &str = "the node no longer has its shard";
    let format_device = |address: DeviceAddress| match entry.device_id {
        Some(device_id) => format!("{} device {device_id}", address.account_id),
        None => address.to_string(),
    };
    let description = match entry.event {
        TraceEvent::Accepted { device, send_sequence, stage } => {
            let stage = stage.map_or(MOVED, |stage| match stage {
                SendStage::Refused => "refused permanently",
                SendStage::Forwarding => "waits for a recipient's shard",
                SendStage::Complete => "in all of its mailboxes",
            });
            format!("from {}, send {send_sequence}: {stage}", format_device(device))
        }
        TraceEvent::Appended { device, sequence, state } => {
            let state = state.map_or(MOVED, |state| match state {
                EnvelopeState::Waiting => "waits for the device to connect",
                EnvelopeState::Unacknowledged => "the device is connected, but has not acknowledged it",
                EnvelopeState::Acknowledged => "acknowledged by the device",
                EnvelopeState::AcknowledgedOrExpired => "acknowledged by the device, or expired before it connected",
                EnvelopeState::EarlierEpoch => "unknown, since the shard may have lost data afterwards",
                EnvelopeState::Expired => "expired",
                EnvelopeState::Revoked => "the device was revoked or its account deleted",
            });
            format!("to   {}, sequence {sequence}: {state}", format_device(device))
        }
        TraceEvent::Blocked { account_id } => format!("to   {account_id}: it has blocked the sender"),
        TraceEvent::Undeliverable { account_id } => format!("to   {account_id}: it does not exist or was deleted"),
    };
    let time = humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(entry.time_ms));
    format!("{time}  node {:<4} {description}", entry.node_id.0)
}
