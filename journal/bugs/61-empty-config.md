# 61. A power cut after enrolment leaves an agent that never starts

**State:** fixed

**How it showed.** After a power cut, `agent.toml` and `ca.pem` were empty. Enrolling again kept the empty config.

**Cause.** Only secrets were synced, and any config that existed was kept.

**Fix.** Configs and certificates of all three roles are synced, with any directories made for them. Enrolment replaces an empty config.

**Test.** `enrolling_again_mends_the_files_that_a_power_cut_emptied` and `enrolment_syncs_each_config_and_certificate` in `crates/tallyproof/tests/fleet/bad_disks.rs`. The second gives enrolment a file on which only a sync fails.

**Cost.** A few more syncs at enrolment.

**Checked.** The reproduction, which cuts the power of a loop device, passes. The second test fails without the syncs. It does not cover the directories, or the files of `init`.
