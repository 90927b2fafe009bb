# A question could keep a core busy without end

State: mended.

**How it showed.** Independent testing of a1a4c50e ran `model diff` on 12,200 tuples, in which one folder was shared with 2,000 teams. The command gave up after 30 s, and the node worked on. `holders` and `impact` likewise gave no reply in 40 s on groups and parents with long cycles.

**Cause.** Nothing bounded a question as a whole, and nothing told its thread that the client had left. Besides, the comparison counted its walks but not its checks. A row of `holders` took groups times parents, and a page of grants had no timer. `impact` walked all groups again for each person.

**Fix.** Each question about access reads a pin that can be halted. That happens after 25 s, or when its request is dropped, and the thread then unwinds from its next read. Letting scans end early, as fuel does, would have put a truncated list among the candidates that later pages share.
A comparison now counts costly checks, and samples after 8 s. A row takes the shorter of a group's grants and the parents. A page of grants ends after 2 s once it has a row. `impact` walks down once from the suspended groups.
The same halt bounds memory. The program's allocator counts what each thread holds, and each read compares that with the question's limit. Charging in each walk would have missed the next collection that somebody adds. What is allocated between two reads can exceed the limit, as when a table doubles.

**Tests.** The node's `a_question_whose_time_is_up_is_refused_and_its_work_ends`, `a_question_is_refused_for_the_memory_that_it_holds_and_not_for_what_it_has_freed` and `the_work_on_a_question_ends_when_its_client_leaves`. The ledger's `costly_checks_count_as_work_and_so_does_time`, `pages_of_grants_that_are_out_of_time_end_early_and_still_list_each_row_once` and `an_impact_costs_no_more_for_each_person_in_a_longer_ring_of_groups`.

**Cost.** A question that needs over 25 s is refused. So is one that holds 512 MiB more than the state takes. Each allocation in the program adds to a counter of its thread. A sample that time has ended may differ between nodes.
