//! Generates the Rust types of the protocol between nodes.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["peer.proto"], ["proto", "../ruvo-shard/proto", "../ruvo-protocol/proto"])?;
    prost_build::Config::new()
        .bytes(["."])
        .extern_path(".ruvo.v1", "::ruvo_protocol::wire")
        .extern_path(".ruvo.shard.v1", "::ruvo_shard::format")
        .compile_fds(descriptors)?;
    Ok(())
}
