# Where the documents disagreed about answers

A model that listed the promises of `9816bd34` found these. The stronger side stands unless it cannot be kept.

| | Which stands |
|---|---|
| Silence is `suspect` over 2%, or only beyond chance | Beyond chance. In a scope of 40, one crashed host would otherwise make every answer `suspect`. |
| Every answer is saved before it is shown, or some have `saved: false` | Some are not. With three queriers down, no reply can be both saved and within 5 s. |
| A forger is named with proof, or not always | It is named, and the exceptions are open bugs. There is no proof of what a relay did not sign. |
| The interval holds every host, or not after `restore confirm` | Every host. The exception is an open bug. |
| One key gives one answer, or two after a memory snapshot | One. The exception is [an open bug](resumed-snapshots.md). |
| Nodes follow a restore by themselves, or some must enrol again | Some must. A backup cannot check a certificate by a key that was made after it. |
| Disks may be rolled back, or never all of them | They may: [the queriers now notice](bugs/README.md#bugs-of-9816bd34). |
| Nothing is deleted, or events are after 30 days | The promise is about saved answers, and now says so. |
| Expired hosts lost their keys up to 0.2.0, or up to `23f36eb5` | Both, since `23f36eb5` had the version 0.2.0. |
| An agent answers a sweep once, or again after a bad disk | Again. It could keep the promise only by going unheard while its disk is full. |
| A scope with nobody heard is `incomplete`, or `suspect` | `suspect` comes first, as the stronger warning. |
| Queriers restart together, or each as it is installed | The step now stops them first. |
| A retired key runs no question, or does until a check-in | Until then. An agent that is told nothing cannot know of the rotation. |
| `9816bd34` is a release, or is unreleased | It has its own part of the changelog, and tests open its data. |
