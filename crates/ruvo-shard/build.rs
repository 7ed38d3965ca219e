//! Generates the Rust types of the log and store formats.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(
        ["log.proto", "runs.proto", "state.proto", "trims.proto"],
        ["proto", "../ruvo-protocol/proto"],
    )?;
    prost_build::Config::new()
        .bytes(["."])
        .btree_map(["."])
        .boxed(".ruvo.shard.v1.AcceptSend.stored_list")
        .enum_attribute(
            "AccountState",
            r#"#[derive(serde::Serialize, serde::Deserialize)] #[serde(rename_all = "snake_case")]"#,
        )
        .extern_path(".ruvo.v1", "::ruvo_protocol::wire")
        .compile_fds(descriptors)?;
    Ok(())
}
