# A region's directory came back with the wrong mode

State: mended.

**How it showed.** CI failed once in `a_deleted_region_directory_comes_back_with_the_mode_that_lets_workers_in`. Its message was lost, and 48 runs on starved cores passed, so we read the code and found two races. Which of them struck is not known.

**Cause.** Two places made the directory. The agent made it as it had been, before each load. The index made it again if it was missing, with mode 750 and the agent's group. So if a cleaner deleted it during a load, the agent was ready and its workers could be locked out.

The other race was the test's: the agent may post its notice while the test empties the directory, and the removal then fails.

**Fix.** Only the agent makes the directory. If it goes during a load, the agent makes it as it was and loads again. The test repeats a removal that finds the directory filled again.

**Test.** The cluster's `a_region_directory_that_is_deleted_during_a_load_comes_back_with_its_mode`, which forces the order, and gave 750 without the fix.

**Cost.** None.
