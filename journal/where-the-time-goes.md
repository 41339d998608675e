# Where the time goes at full size

## Questions for separate machines

1. `pivara` at 2M events/s takes about 9 cores on one machine and 26 on nine. Which threads, system calls, packets and writes make the difference? Loopback hides the cost of packets and wake-ups, so this needs the nine servers.
2. After a power loss that drops unsynced writes, what does each phase of the recovery wait for? One machine cannot drop them.
3. On the largest cluster available, which machines are last when a window of `main` closes, and why?
