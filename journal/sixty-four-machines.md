# The main job on 64 and 300 machines

## The questions

1. Which code takes the CPU time of the import and of a superstep on 64 two-core machines, and why does a sent byte cost 15 ns there, against 6.6 on one stream?
   One host has neither their tunnels nor their stolen time, and 16 machines have half of the remote copies per vertex.
2. What does each resulting change gain alone, and what do all gain against `950fe023` on the same machines?
3. Where does the time go afterwards at the brief's size, with three losses?
4. What limits the job on 300 machines once those changes are in? Its supersteps were three times as long as on 64 with the same load, and no run there has had a profile.
