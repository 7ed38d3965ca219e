# The shape and the cost of the bindings

## Decisions

| Subject | Chosen | Rejected |
|---|---|---|
| Calls that wait for the relay | Asynchronous in every language, by running the SDK's blocking call on a pooled thread | A blocking and an asynchronous copy of each call, which doubles the API |
| Events | A bounded broadcast queue behind the SDK's listener | A callback interface: app code would run on the connection thread, and in Python it would need the GIL during interpreter shutdown |
| Reading an event | `wait_for_event` and then `take_event` | One asynchronous `next_event`: uniffi discards a result if the call is cancelled between its completion and its resumption, as `asyncio.timeout` does |
| Python's surface | A build step that rewrites uniffi's module by pattern, and derives a stub | A handwritten wrapper that repeats every method. The module as generated: `record == None` raises, `repr` is `Message()`, optional parameters have the type `object`, and mypy sees no error class or event variant |
| Wheel | A hatchling hook | maturin, which has no step after uniffi's generator |
| The generator | Its own workspace without optimization: 3 CPU minutes | In the main workspace, whose dev profile optimizes dependencies: 11 CPU minutes |

## Cost

The machine had a load of 30 to 50 on 32 cores, and medians varied by a factor of 1.6 between rounds.

A call costs 10 to 60 µs more than in Rust, and an asynchronous one 100 to 300 µs, whatever the store's size. The worst gap
was Python's decoding of lists: `list_conversations` of 1,000 took 24 to 27 ms against 13 to 18 ms. The medians were too
noisy to show the fix, so decoding was timed alone, as the best of 100, in three alternating runs:

| µs per record | Generated reader | One copy of the buffer, inlined converters, no `__init__` |
|---|---|---|
| Message | 8.0, 8.6, 8.3 | 3.5, 3.5, 3.7 |
| Conversation without a last message | 2.8, 2.9, 2.8 | 1.5, 1.5, 1.7 |

The three changes were not measured separately. The largest difference between the stores was in the SDK itself:
`get_sync_progress` took 7 ms with 1,000 conversations, and now reads a snapshot.

## Checking the protocol manual

A 55-line Python client on libolm, with only the steps of `docs/protocol.md` and the `.proto` files, created an account,
sent a text that the SDK displayed, computed the SDK's digest, and decrypted the SDK's reply. Its author had read the Rust
code, so this shows that the page is right, not that it is complete. Groups, linking and sync were not tried.
