# A recovered device listed no devices

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | `list_devices` was empty until the first connection, although the user must next revoke the lost device |
| Cause | The recovery discarded the list that it had fetched and extended |
| Fix | It stores that list. A linked device, which has fetched none, lists itself |
| Test | `new_device_lists_what_it_knows_before_its_first_connection` |
| Cost | None |
