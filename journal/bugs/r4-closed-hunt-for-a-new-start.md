# Starting a closed hunt again gave its old all-clear

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** A daily script called `start_hunt` with the same name and terms. From the second day it got the first hunt, and read it as clean while a host matched.

**Cause.** The queriers took the same terms under the same name for a repeat, however late. Only the console guarded against that.

**Fix.** The queriers refuse it with 409 once the hunt has closed. A true repeat still gets the hunt: one under the same change ID, or one with no ID within two minutes.

**Test.** `starting_a_closed_hunt_again_is_refused_and_does_not_give_its_old_results`.

**Cost.** A script that used a second start to read a closed hunt must call `hunt` or `hunt show`.
