/* Changes of the set of controllers, among five nodes. Raft and the restart protocol are taken as
   correct for a given set (controller_restarts.pml). A disk is a prefix of the committed commands,
   and node 0 may return with any earlier prefix. A removed node keeps its last disk.

   Checked: a log that is the most advanced among the members that it names holds every committed
   command. Only such a log may found a group.

   Each of these macros removes one safeguard, and must produce a counterexample:
   Faults: REMOVE_WHILE_VOTING VOTE_BEFORE_ADDED POLL_FIRST_SET
   Variants: MAX_COMMAND_COUNT=5 */
#ifndef MAX_COMMAND_COUNT
#define MAX_COMMAND_COUNT 5
#endif
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Sets of nodes are bit masks. */
byte members_after[MAX_COMMAND_COUNT + 1];
byte command_count, voters, leaving;
byte disk_count[5];
byte quorum, index;

#define MEMBERS members_after[command_count]
#ifdef POLL_FIRST_SET
#define POLLED(n) members_after[0]
#else
#define POLLED(n) members_after[disk_count[n]]
#endif
#define IS_BEST_OVER(n, other) (!HAS(POLLED(n), other) || disk_count[n] >= disk_count[other])
#define MAY_FOUND(n) (HAS(POLLED(n), n) && IS_BEST_OVER(n, 0) && IS_BEST_OVER(n, 1) \
  && IS_BEST_OVER(n, 2) && IS_BEST_OVER(n, 3) && IS_BEST_OVER(n, 4))
#define IS_QUORUM ((quorum & ~voters) == 0 && 2 * SIZE(quorum) > SIZE(voters))
#ifdef VOTE_BEFORE_ADDED
#define MAY_VOTE(n) !HAS(leaving, n)
#else
#define MAY_VOTE(n) HAS(MEMBERS & ~leaving, n)
#endif
#ifdef REMOVE_WHILE_VOTING
#define MAY_REMOVE(n) HAS(leaving, n)
#else
#define MAY_REMOVE(n) HAS(leaving & ~voters, n)
#endif

inline commit_command(new_members) {
  members_after[command_count + 1] = new_members;
  command_count++;
  for (index : 0 .. 4) {
    disk_count[index] = (HAS(quorum, index) -> command_count : disk_count[index])
  }
  index = 0
}

/* Any set of voters may store the next command. */
#define COMMIT_STEP(condition, effect) \
  :: atomic { command_count < MAX_COMMAND_COUNT && (condition) -> select(quorum : 1 .. 31); \
       d_step { if :: IS_QUORUM -> effect :: else fi; quorum = 0 } }

#define NODE_STEPS(n) \
  COMMIT_STEP(!HAS(MEMBERS & ~leaving, n), \
    leaving = leaving & ~BIT(n); commit_command(MEMBERS | BIT(n))) \
  COMMIT_STEP(leaving == 0 && HAS(MEMBERS, n) && SIZE(voters & ~BIT(n)) >= 3, \
    leaving = BIT(n); commit_command(MEMBERS)) \
  COMMIT_STEP(MAY_REMOVE(n), leaving = 0; commit_command(MEMBERS & ~BIT(n))) \
  /* An admission catches the node up. A voter is removed if it is leaving or seems gone. */ \
  :: d_step { MAY_VOTE(n) -> voters = voters | BIT(n); disk_count[n] = command_count } \
  :: d_step { HAS(voters, n) && SIZE(voters) > 2 -> voters = voters & ~BIT(n) } \
  :: d_step { MAY_FOUND(n) -> assert(disk_count[n] == command_count) }

active proctype change_controllers() {
  d_step { members_after[0] = 7; voters = 7 }
  do
  NODE_STEPS(0) NODE_STEPS(1) NODE_STEPS(2) NODE_STEPS(3) NODE_STEPS(4)
  COMMIT_STEP(true, commit_command(MEMBERS))
  :: d_step { disk_count[0] > 0 -> disk_count[0]-- }
  od
}
