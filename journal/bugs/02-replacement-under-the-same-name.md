# 2. Replacing a querier under its old DNS name splits the ledger

**State:** fixed

**How it showed.** After `ledger replace` with the name that the querier already had, the old machine went on serving. In a partition both sides had three of five, and one side's saved answers became 404.

**Cause.** A machine was known by the address in its own config, which the two shared.

**Fix.** Each replacement begins a generation. An empty disk joins the newest one after its survey, writes that to `data_dir/machine`, and sends it in every hello. Peers refuse an earlier generation. An old machine whose disk was emptied would look like the new one, so a querier first calls its own address, and waits if another process answers. Where only the configs were changed, peers take the machine that answers their own calls, and refuse one that gives another address.

**Test.** `a_replaced_machine_is_shut_out_although_its_address_stays` and `a_machine_that_only_the_configs_have_replaced_is_kept_out_too` in `crates/ledger/tests/cluster/operating.rs`.

**Cost.** A new file, and fields at the end of the hello, which the earlier release ignores. `ledger replace` is refused while another querier runs that release. A new machine that joined before the command was run is shut out by it too, and must start again on an empty disk. A querier that cannot call its own address starts up to 1 s later.

**Checked.** An old machine that kept its open connections went on serving beside the new one, if both were of one generation: it had been emptied after the replacement, or `ledger replace` was never run. Now a querier calls back the address of every new process before it serves it, and refuses the one that did not answer there. That adds a handshake to each first contact, or 0.5 s through a one-way firewall. See `a_running_machine_is_shut_out_once_its_name_leads_to_another`. The guide's steps were followed with three queriers and five, also after replacements and restores. `querier move` came too early to work in an outage, and a new DNS name needed steps that were not given, so the guide was rewritten.
