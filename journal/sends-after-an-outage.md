# Sends after an outage

**This was tried in 481c946a, and reverted.** Admission is a FIFO queue again.

**Problem.** On 75 machines, a zone and a third of the devices were cut off for a minute. At their return, those devices submitted 1.5 M accumulated sends, most of them to the 50 surviving nodes,
because the returning ones first replay the log. Admission is a FIFO queue, so the devices that had stayed connected waited behind them: their acknowledgements had a p99 of 16 s for 30 s.

| Option | Verdict |
|---|---|
| A returning device waits a random time before it sends | Rejected by reading. A single device that returns to an idle cluster would wait too |
| Every send that follows a login yields | Rejected by reading. The devices of a failed or shedding node have just logged in, and their sends are urgent |
| Strict priority for connected devices | Rejected by reading. A lasting overload would starve the others |
| **The login states the outage, and the turn of its first sends is later by that much** | Tried. Nothing waits while there is room, the further wait is at most what the device has waited already, and a device can only lower its own priority |

**Result.** `workloads/regional-outage.toml` on 12 relay and 12 generator machines with four cores, one run each, in this order. The figures are of the 30 s after the return.

| | Connected devices: delivery p99, ms | Their acknowledgement p99 | All acknowledgements' p99 | Sends that waited for admission | The probe's p99 |
|---|---|---|---|---|---|
| FIFO | 1,311 | 1,982 | 4,784 | 41,600 | 95 |
| Later turns | 578 | 815 | 3,686 | 13,700 | 48 |

**This does not isolate the gain.** The hosts withheld more CPU time in the first run, and fewer sends waited in the second, which the order of the queue does not explain. A small cluster also has a shorter queue
than the large one, since its packets are cheaper.

**At full size it was worse.** Connected devices' acknowledgements had a p99 of 43 s, against 16 s with the FIFO queue ([time-budget.md](time-budget.md#the-final-design)). That run had other changes and slower hosts too, so the cause is not proven.
But the session counts an outage until a connection has been stable. A connected device that moves between overloaded nodes therefore reports a growing outage, and yields like one that was cut off.
With no gain shown, I reverted it. Another attempt should count only the time without any `Welcome`, and be compared on the same 75 machines.

**What stands in the way of 250 ms.** Admitted sends share logs and links with the accumulated ones, whose window allows 200 ms or more of queueing. The leaders also send each returning follower a minute of log.

**A fault of the benchmark, and a wrong guess.** A simulated device called `Session::connect` after every event, which ends an idle device's backoff and restarts the outage's clock. The SDK calls it once.
I expected that to explain the 16 logins that each cut-off device tried in that minute. With the correction there are as many, probably because nearly every device of this workload soon has a send waiting.
