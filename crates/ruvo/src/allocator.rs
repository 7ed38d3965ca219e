//! The process's allocator. `journal/relay-memory.md` compares it with mimalloc and glibc's.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc's settings, as a C string. Huge pages save a node a few percent of its CPU time. Each arena holds at least
/// one of them, so their number does not grow with the machine's cores.
// SAFETY: jemalloc declares this symbol as a weak `const char *`, for the program to define.
#[allow(unsafe_code)]
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &u8 = &b"thp:always,metadata_thp:auto,narenas:8\0"[0];
