# Checking a program at submission

Only a program's constructor knows its parameters, so a misspelled one failed when the job left the queue.

| Option | Result |
|---|---|
| Construct the program in the command line | Misses the HTTP, Java and Python clients |
| Declare parameters in annotations, and read the class file | Changes the API, and misses invalid values |
| Construct it in a temporary master on the leader | Chosen. It is the job's own check, and a jar runs in a child process. A jar's submission costs one more JVM start, which was not timed |

A constructor may run for 300 s, and clients retry after 3 s. So a retry joins the running check, at most two checks run at once, and a check
without a result after 10 s accepts the job, which repeats it at its start. A repeated submission key skips the check.
