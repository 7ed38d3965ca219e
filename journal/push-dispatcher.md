# The push dispatcher's queue and webhook

## Problem

At the target of 1.2 M envelopes/s with 40% of devices offline, a naive design makes 480,000 HTTP requests per second, and
an outage of the gateway must neither block the event loop nor grow memory. The options were compared on paper.

| Decision | Chosen | Rejected |
|---|---|---|
| Queue key | The device | (token, collapse ID): a sender chooses the collapse ID, so it could fill the queue through one recipient |
| Request | Up to 500 wake-ups, in rounds 10 ms apart | One per wake-up. Batching only by the limit on requests in flight: a fast gateway then gets batches of one |
| Backoff | One pause for the gateway, with one probe at a time | Per wake-up: 100,000 waiting devices would each retry against a gateway that is down |
| Full queue | Drop the oldest of the lowest priority | Refuse the newest: after a long outage the queue would hold only expired entries |
| Durability | None | A log entry per wake-up, for a hint whose loss only delays a notification |
| Signature | Standard Webhooks, so gateways need no code of ours; the test uses its libraries' test vector | A header of our own |
| HTTP client | reqwest, with the rustls and tokio that are already dependencies | A blocking client needs a thread per request in flight, and cannot be interrupted at shutdown |

reqwest enables rustls's `tls12` feature for the whole binary. The relay and the device name TLS 1.3 explicitly, so they
are unaffected.
