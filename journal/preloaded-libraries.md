# The C library goes first

## The problem

A 20-line `readdir` filter in `/etc/ld.so.preload` made the agent deny a running process. The same trick works on `open`, `stat` and `recvmsg`, so on every fact and scan.

## Options

| Option | Why not |
|---|---|
| Raw system calls in each reader | Every reader and dependency must remember to, and `rpm` and the decompressors would still be fooled. |
| A static program | `cargo install --git` ignores our Cargo config. A static glibc loads the host's name service modules, which may be of another version. |
| Fail if anything is preloaded | No answer, just where one is wanted, and none from honest hosts with a monitoring library. |
| Start again with `LD_PRELOAD=libc.so.6` | Chosen. The loader takes each function from the first library that has it, and the variable comes before the file. |

None of the first three was built. The program always starts again, since any check would be answered by the library. If the variable has been changed meanwhile, it stops with an error. A library from the variable that has only clock functions stays, so tests can still stage sleep. libfaketime also replaces `stat`, so the audit names it in `TALLYPROOF_PRELOAD`.

## What it costs, and what is left

One more `exec` at the start. A library in the file is still loaded, and its constructor runs. One that patches the program's memory there is aimed at the agent, and is outside the fault model. Behind the C library, `dlsym(RTLD_NEXT, ...)` finds nothing, so a constructor that insists on it can stop the agent, which is then unheard and not wrong. Such a library must be named in `TALLYPROOF_PRELOAD`.

The loader ignores the variable for a program with file capabilities, so such an agent runs only if the file is empty. I first told that case by the process not being dumpable, which is no longer so after the second `exec`.
