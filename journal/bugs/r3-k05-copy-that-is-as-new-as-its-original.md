# A copy that has every answer says no for its original

**State:** open

**Found by** a model working on [runs](../runs.md).

**How it showed.** A virtual machine's disk is copied after its last answer, with its network card's address. The original is changed and stays off, and the copy starts. Its no is certain.

**Cause.** The copy and a restart of the original read the same disk and the same cards, so they send the same bytes.

**Fix.** None is possible from those bytes. To claim no more than both allow, no virtual machine could say no after any restart. It takes a secret that a copy lacks, and a virtual TPM is copied too.

**Test.** `a_copy_that_has_every_answer_does_not_say_no_for_its_original` in `crates/tallyproof/tests/fleet/virtual_machines.rs`, which is expected to fail.

**Cost.** None.

**Since then,** [the handover](../handover.md) has replaced dates on disks. It says what is left of this, and which tests took the place of these.
