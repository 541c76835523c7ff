# One component's literals were held at once

**How it showed.** By reading, and then with 1.5 million literals of one subject under a symmetric and transitive property: 255 MiB, where reasoning had 192. It now takes 90.

**Cause.** A bucket kept all the objects of a component together.

**Fix.** It keeps only the members together. The literals are dealt out to buckets of their own, and each of those is paired with the members.

**Tests.** `memory::the_literals_of_one_component_are_taken_in_portions`. `budgets::processes_with_different_budgets_agree` holds the result against the reference, with components that have more literals than members.

**Cost.** The old component that keeps its pairs is the one with the most members, and no longer the one with the most objects.
