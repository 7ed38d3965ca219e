//! uniffi's generator, at the version that `ruvo-ffi` is built with. `bindings/generate` runs it.

fn main() {
    uniffi::uniffi_bindgen_main();
}
