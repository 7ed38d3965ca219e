//! The device SDK for JavaScript. `bindings/javascript` has its TypeScript interface, and `docs/javascript.md` is the manual.
//!
//! A [`host::Host`] executes calls whose arguments and results are JSON, apart from the parts of files, on one thread. Each platform only supplies that
//! thread, and passes the texts on.

mod calls;
mod enrollment;
mod error;
mod files;
mod host;
#[cfg(not(target_family = "wasm"))]
mod node;
mod records;
mod subscription;
mod values;
#[cfg(target_family = "wasm")]
mod web;
