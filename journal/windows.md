# The Windows agent

The Windows agent is the Linux one, with a `platform/` module in each of the six crates that touch the system, and is cross-built and packed into an MSI on Debian.
It is tested under Wine alone, so every claim about real Windows is still open, and [the guide](../docs/windows.md#what-has-been-tested) lists them.

## The problem

Most tills run Windows, and the agent did not compile there: `net`, `files`, `daemon`, `facts`, `indicators` and `agent` all called Linux directly. We have no Windows machine, and the
workspace forbids unsafe code, so each system call had to come from a library with a safe interface.

## Choices

The alternatives here were reasoned about, and not built.

| For | Chosen | Over | Because |
|---|---|---|---|
| UDP | A plain socket, and `rustix`'s `poll` | `quinn-udp` | It had failed under Wine in an earlier trial, and an agent needs no batches. |
| The key's place | Program Files | ProgramData | There, any user may create the directory first, with a config of their own. |
| The key's readers | SYSTEM and Administrators | SYSTEM alone | An administrator can become SYSTEM anyway, and has to run `enrol --move`. |
| Sleep | Stopping the agent, and starting it on waking | A sleeping state in the agent | Linux does the same, so notices have one path. |
| Shutdown | The preshutdown control | The shutdown control | It comes before the services that the network needs are stopped. |
| Unchanged files | Reading them in every scan | Skipping them by their times | An owner can forge every time. Stamps serve only to resume a scan that ran out of time. |
| The scanner's memory | A counting allocator | A job object | It needs no further system call, and the scanner is all Rust. |
| A withheld command | Empty text | No value | Every Windows host has protected processes, so every question about commands would fail. |

## Figures

One run each, on a busy machine. The program is 8.3 MB, and its MSI 4.1 MB. Once the packages are built, `scripts/test-mixed-fleet` takes 91 s.
From nothing, `.ci/windows` takes 281 CPU-seconds, or 2 minutes with three jobs, since Debian's compiler must also check the standard library. So CI runs it beside the tests, at the lowest priority.

## What failed

- **Wine's shutdown never reaches a service.** We expected it to, and the host went unheard. A trace showed the service manager exiting while each service was still asking it for its status.
  Nor may a program send that control. We first tested a pause in place of sleep, which left the real controls untried. Now a library for Wine alone hands them to the agent's own handler, and the service has no pause.
- **The key was still open to all under Wine,** with mode 775, though its permissions are set to inherit nothing. With the directory above closed it is 770, against 644 for an ordinary file, and the test checks that.
- **wixl 0.101 drops attributes without a word.** `HideTarget` and `IncludeMaximum` had no effect, and `MajorUpgrade` put the removal of the old version in the middle of the installation.
  Only reading the MSI's tables showed these. `build-msi` now sets the flag that hides the token, and the source spells out the upgrade.
- **Wine cannot ask for a gateway's hardware address.** The same library reads it from the table of neighbours, so that the test's store can be behind a router.
- **Wine 8 gives no process's command,** so that part of `processes` has never had a value.
