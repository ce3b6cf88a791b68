# Final checks of the bug round

**Question.** After the last fixes, do 20,000 new seeds pass, and all process tests? How many local workers fit into 62 GiB, and do they lose 5% with equal bytes and no other eviction?

The seeds take half an hour of 8 cores, the process tests ten hours in all, and the workers more than 32 GiB. The smallest cluster that answers this is one machine with 32 cores.
