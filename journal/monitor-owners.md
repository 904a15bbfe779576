# A monitor belongs to whoever last set it

Only a monitor's owner and admins can change it, an analyst may have 20, and the last 50 of the 200 places are for admins. When more checks are due than fit, owners take turns.

## Before and after

| On three queriers, an analyst... | Before | After |
|---|---|---|
| replaces an admin's monitor that has no webhook | 200 | 403 |
| deletes it | 204 | 403 |
| makes monitors until refused | 200 of them | 20 |
| ...and then an admin makes one | 409 | 200 |

## Choices

These were made by reasoning.

- **The last to set it, and not the first.** Otherwise an analyst who took a name early would own the monitor that an admin later set under it. An admin who edits on someone's behalf passes `owner`, which the console fills in. Older monitors already record who set them.
- **Places kept for admins,** because ten analysts would otherwise fill all 200 within their quotas.
- **Every new monitor replaces one shared row.** Counting and then writing would let racing requests each take the last place. In the test, 16 clients fill one quota of 20 at once, and without the row they get 33 or 34. Its first form, with one request from each of eight, passed without the row.
- **Turns.** A quota on places does not limit time. A question of 600 bytes takes a sweep to itself, so 20 of those, due every second, would each have gone before another owner's monitor.
