# A reissued leaving voided the operations before it

| | |
|---|---|
| Found by | The device simulator, with seed 910008003 at 624efec |
| Symptom | An acknowledged write of state had no effect on any device, without a gap or a failure. A directed test showed the same for a message |
| Cause | The write and the account's leaving were sealed, and then reissued after a relay restore. The leaving kept its complete cutoff, which names only the old incarnation's streams, so it voided the write's new dot |
| Fix | A reissued cutoff that names the device's own streams also gets those of the new incarnation |
| Test | `reissued_leaving_spares_the_operations_that_were_reissued_before_it` |
| Cost | Two more dots in such a cutoff. Operations that are already voided stay so |

The seed also damages both headers, which was the first, wrong guess. The stores that `--output-directory` keeps showed the write as voided in a new stream.
