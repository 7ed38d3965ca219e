//! Generates the Rust types of the `.proto` files.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["group.proto", "identity.proto", "object.proto", "relay.proto"], ["proto"])?;
    prost_build::Config::new()
        .bytes(["."])
        .boxed(".ruvo.v1.Send.listed_recipients")
        .boxed(".ruvo.v1.Send.stored_list")
        .compile_fds(descriptors)?;
    Ok(())
}
