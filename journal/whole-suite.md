# Running every test after many fixes at once

**Question.** Seven sets of fixes were merged together, among them saves without a barrier. Do all process tests, also the 320 outside CI, and thousands of new seeds still pass? Do 1,000 local workers still lose 50 with equal bytes?

The process tests add up to ten hours, and the 1,000 workers need a large machine, so 8 cores cannot answer this. The smallest cluster that can is one machine with 32 cores.
