/* The restarts of three controllers. Raft itself is taken as correct within one group: a command or
   a configuration is committed once majorities of live sessions hold it. Every controller may
   restart or stop its server at any time, and node LOSSY_NODE may return with an old disk. It may
   also run on another machine for a while, and then find the outdated memory of its first one.

   Checked: once one command is committed, at any time, no group that lacks it can commit. The
   other commands are left out, so any of the participants that hold it may be the founder.

   Each of these macros removes one safeguard, and must produce a counterexample:
   Faults: PARTNER_ON_DISK FOUND_WITH_ANY_NODE ADMIT_ANY_SESSION PARTNER_BEFORE_REMOVAL
   Faults: POLL_ALL_DESPITE_PARTNER PAIR_ON_OLD_DISK PAIR_DURING_REMOVAL PAIR_WITH_ONE_LISTED
   Faults: KEEP_VOTES_AT_START
   Variants: LOSSY_NODE=0 */
#ifndef LOSSY_NODE
#define LOSSY_NODE 0
#endif
#define GROUP_COUNT 3 /* At a time. */
#define NONE 255
#define ALL 7

/* Sets of nodes are bit masks. A configuration is a pair of them; outside a change they are equal. */
typedef Group {
  byte old_voters, new_voters;
  byte live_old, live_new;  /* The voters whose listed session has not ended. */
  byte last_old, last_new;  /* The voters whose listed session is the last that its machine started. */
  byte holders;             /* The live sessions whose logs have the latest configuration. */
  byte invited, live_invited; /* Until the group has formed: its participants, and the live ones. */
  byte command_count;
  bool is_committed         /* Whether the latest configuration is. */
};
Group groups[GROUP_COUNT];
byte committed_count;

byte group_of[3];       /* NONE while the session waits. */
byte disk_count[3];     /* The committed commands that the disk holds. */
byte log_partner[3];    /* What the log of the running server implies, as a bit, or 0. */
bool has_seen_voters[3];
byte partner[3];        /* The claim of the process, as a bit, or 0. */
byte polled[3], live_polled[3]; /* The participants that have elected this session as founder. */
byte listed[3];         /* The session memory: the peers whose last session is a voter beside this one. */
byte required_count[3]; /* The session memory: the commands that it has acknowledged. */
bool is_moved;          /* Whether LOSSY_NODE runs on another machine. */
byte index;

#define BIT(n) (1 << (n))
#define SIZE(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define WAITING ((group_of[0] == NONE) + 2 * (group_of[1] == NONE) + 4 * (group_of[2] == NONE))
#define IS_MAJORITY(set, voters) (2 * SIZE((set) & (voters)) > SIZE(voters))
#define HAS_QUORUM(g, set) (IS_MAJORITY((set) & groups[g].live_old, groups[g].old_voters) \
  && IS_MAJORITY((set) & groups[g].live_new, groups[g].new_voters))
#define IS_STABLE(g) (groups[g].is_committed && groups[g].invited == 0 \
  && groups[g].old_voters == groups[g].new_voters && groups[g].live_old == groups[g].live_new)
#define IS_BEST_OVER(n, other, set) (!((set) & BIT(other)) || disk_count[n] >= disk_count[other])
#define MEMBERS(g) ((group_of[0] == g) + 2 * (group_of[1] == g) + 4 * (group_of[2] == g))
#define IS_BEST(n, set) (IS_BEST_OVER(n, 0, set) && IS_BEST_OVER(n, 1, set) && IS_BEST_OVER(n, 2, set))
#ifdef FOUND_WITH_ANY_NODE
#define CLAIMS(n, set) ((set) & BIT(n) && partner[n] != 0)
#else
#define CLAIMS(n, set) (partner[n] != 0 && (set) == (BIT(n) | partner[n]))
#endif
#define HAS_MEMORY(n) (n != LOSSY_NODE || !is_moved)
#define WITH_MEMORY (is_moved -> ALL & ~BIT(LOSSY_NODE) : ALL)
#ifdef PAIR_ON_OLD_DISK
#define IS_INTACT(n) HAS_MEMORY(n)
#else
#define IS_INTACT(n) (HAS_MEMORY(n) && disk_count[n] >= required_count[n])
#endif
#ifdef PAIR_WITH_ONE_LISTED
#define ARE_LISTED(n, peer) (listed[n] & BIT(peer) || listed[peer] & BIT(n))
#else
#define ARE_LISTED(n, peer) (listed[n] & BIT(peer) && listed[peer] & BIT(n))
#endif
#define IS_PAIR(n, peer, set) ((set) == (BIT(n) | BIT(peer)) && IS_INTACT(n) && IS_INTACT(peer) && ARE_LISTED(n, peer))
#define IS_INTACT_PAIR(set) (IS_PAIR(0, 1, set) || IS_PAIR(0, 2, set) || IS_PAIR(1, 2, set))
#ifdef PAIR_DURING_REMOVAL
#define HAS_THREE_VOTERS(g) (groups[g].old_voters == ALL)
#define LAST_VOTERS(g) groups[g].last_old
#else
#define HAS_THREE_VOTERS(g) (groups[g].old_voters == ALL && groups[g].new_voters == ALL \
  && groups[g].live_old == groups[g].live_new && groups[g].last_old == groups[g].last_new)
#define LAST_VOTERS(g) groups[g].last_new
#endif
#ifdef POLL_ALL_DESPITE_PARTNER
#define MAY_POLL_ALL true
#else
#define MAY_POLL_ALL (partner[0] + partner[1] + partner[2] == 0)
#endif
#define MAY_FOUND(set) (((set) == ALL && MAY_POLL_ALL) || CLAIMS(0, set) || CLAIMS(1, set) || CLAIMS(2, set) \
  || IS_INTACT_PAIR(set))
#ifdef PARTNER_BEFORE_REMOVAL
#define IS_ESSENTIAL_IN_OLD(g, n) true
#else
#define IS_ESSENTIAL_IN_OLD(g, n) (SIZE(groups[g].old_voters) <= 2 && groups[g].live_old & BIT(n))
#endif

inline end_session(n) {
  group_of[n] = NONE;
  for (index : 0 .. GROUP_COUNT - 1) {
    groups[index].live_old = groups[index].live_old & ~BIT(n);
    groups[index].live_new = groups[index].live_new & ~BIT(n);
    groups[index].holders = groups[index].holders & ~BIT(n);
    groups[index].live_invited = groups[index].live_invited & ~BIT(n);
    if
    :: MEMBERS(index) == 0 ->
       groups[index].old_voters = 0; groups[index].new_voters = 0; groups[index].invited = 0;
       groups[index].live_invited = 0; groups[index].holders = 0; groups[index].live_old = 0;
       groups[index].live_new = 0; groups[index].command_count = 0; groups[index].is_committed = false;
       groups[index].last_old = 0; groups[index].last_new = 0
    :: else
    fi
  }
  for (index : 0 .. 2) {
    live_polled[index] = live_polled[index] & ~BIT(n)
  }
  index = 0;
  partner[n] = (has_seen_voters[n] -> log_partner[n] : partner[n]);
  log_partner[n] = 0; has_seen_voters[n] = false; polled[n] = 0; live_polled[n] = 0
}

inline restart_process(n) {
  end_session(n);
#ifndef PARTNER_ON_DISK
  partner[n] = 0;
#endif
}

/* The memory of node n now belongs to a new session, which no configuration lists. */
inline start_server(n) {
#ifndef KEEP_VOTES_AT_START
  if
  :: HAS_MEMORY(n) ->
     listed[n] = 0; required_count[n] = 0;
     for (index : 0 .. 2) {
       listed[index] = listed[index] & ~BIT(n);
       required_count[index] = (listed[index] == 0 -> 0 : required_count[index]);
       groups[index].last_old = groups[index].last_old & ~BIT(n);
       groups[index].last_new = groups[index].last_new & ~BIT(n)
     }
     index = 0
  :: else
  fi
#else
  skip
#endif
}

/* Node n acknowledges its log, or counts an acknowledgement as the leader. */
inline record_votes(g, n) {
  if
  :: HAS_MEMORY(n) ->
     listed[n] = (HAS_THREE_VOTERS(g) && groups[g].live_new & BIT(n) -> LAST_VOTERS(g) & ~BIT(n) : 0);
     required_count[n] = (listed[n] == 0 -> 0 : groups[g].command_count)
  :: else
  fi
}

/* Node n receives its group's log. */
inline copy_log(g, n) {
  groups[g].holders = groups[g].holders | BIT(n);
  disk_count[n] = (groups[g].command_count > disk_count[n] -> groups[g].command_count : disk_count[n]);
  has_seen_voters[n] = SIZE(groups[g].new_voters) > 1;
  log_partner[n] = (SIZE(groups[g].new_voters) == 2 && groups[g].live_new & BIT(n) && IS_ESSENTIAL_IN_OLD(g, n)
    -> groups[g].new_voters & ~BIT(n) : 0)
}

/* The leader n appends a configuration. */
inline append_voters(g, n, voters, live_voters, last_voters) {
  groups[g].last_new = last_voters;
  groups[g].new_voters = voters; groups[g].live_new = live_voters;
  groups[g].is_committed = false; groups[g].holders = 0;
  copy_log(g, n)
}

inline commit_command(g, set) {
  assert(groups[g].command_count == committed_count);
  committed_count = 1;
  groups[g].command_count = 1;
  for (index : 0 .. 2) {
    disk_count[index] = ((set) & BIT(index) -> committed_count : disk_count[index])
  }
  index = 0
}

#define G(n) group_of[n]
#define GROUP(n) groups[group_of[n]]
#define MAY_LEAD(n) (G(n) != NONE && GROUP(n).holders & (GROUP(n).live_old | GROUP(n).live_new) & BIT(n) \
  && disk_count[n] >= GROUP(n).command_count)
#ifdef ADMIT_ANY_SESSION
#define HAVE_ALL_JOINED(n) ((MEMBERS(G(n)) & GROUP(n).invited) == GROUP(n).invited)
#define FOUNDING_SESSIONS(n) GROUP(n).invited
#else
#define HAVE_ALL_JOINED(n) ((MEMBERS(G(n)) & GROUP(n).live_invited) == GROUP(n).invited)
#define FOUNDING_SESSIONS(n) GROUP(n).live_invited
#endif

#define POLL_STEP(n, set) \
  :: d_step { (WAITING & (set)) == (set) && MAY_FOUND(set) && IS_BEST(n, set) -> \
       polled[n] = set; live_polled[n] = set }

#define CONFIGURATION_STEP(n, set) \
  /* The joint configuration is committed, and the leader appends the new one alone. */ \
  :: d_step { MAY_LEAD(n) && !GROUP(n).is_committed && SIZE(GROUP(n).new_voters) > 1 \
       && HAS_QUORUM(G(n), GROUP(n).holders & (set)) -> \
       for (index : 0 .. 2) { \
         if \
         :: GROUP(n).holders & (set) & BIT(index) -> record_votes(G(n), index) \
         :: else \
         fi \
       } \
       index = 0; \
       if \
       :: GROUP(n).old_voters == GROUP(n).new_voters && GROUP(n).live_old == GROUP(n).live_new \
          && GROUP(n).last_old == GROUP(n).last_new -> \
          GROUP(n).is_committed = true; GROUP(n).invited = 0; GROUP(n).live_invited = 0 \
       :: else -> GROUP(n).old_voters = GROUP(n).new_voters; GROUP(n).live_old = GROUP(n).live_new; \
          GROUP(n).last_old = GROUP(n).last_new; \
          append_voters(G(n), n, GROUP(n).new_voters, GROUP(n).live_new, GROUP(n).last_new) \
       fi }

#define PEER_STEPS(n, peer) \
  POLL_STEP(n, BIT(n) | BIT(peer)) CONFIGURATION_STEP(n, BIT(n) | BIT(peer)) \
  /* A waiting session may join any group that has a leader; it gets the log as a learner. */ \
  :: d_step { MAY_LEAD(n) && G(peer) == NONE -> G(peer) = G(n); polled[peer] = 0; live_polled[peer] = 0; \
       start_server(peer) } \
  :: d_step { MAY_LEAD(n) && G(peer) == G(n) -> copy_log(G(n), peer); record_votes(G(n), peer) } \
  :: d_step { MAY_LEAD(n) && IS_STABLE(G(n)) && G(peer) == G(n) && !(GROUP(n).live_new & BIT(peer)) -> \
       append_voters(G(n), n, GROUP(n).new_voters | BIT(peer), GROUP(n).live_new | BIT(peer), \
         (GROUP(n).last_new & ~BIT(peer)) | (BIT(peer) & WITH_MEMORY)) } \
  :: d_step { MAY_LEAD(n) && IS_STABLE(G(n)) && GROUP(n).new_voters == ALL -> \
       append_voters(G(n), n, ALL & ~BIT(peer), GROUP(n).live_new & ~BIT(peer), GROUP(n).last_new & ~BIT(peer)) } \
  /* A configuration that only its leader holds is lost if the two others elect a new one. */ \
  :: d_step { MAY_LEAD(n) && !GROUP(n).is_committed && GROUP(n).holders == BIT(n) \
       && GROUP(n).old_voters == ALL && (GROUP(n).live_old | BIT(n)) == ALL -> \
       GROUP(n).holders = ALL & ~BIT(n); GROUP(n).new_voters = ALL; \
       GROUP(n).live_new = GROUP(n).live_old; GROUP(n).last_new = GROUP(n).last_old; GROUP(n).is_committed = true } \
  :: d_step { MAY_LEAD(n) && GROUP(n).invited == 0 \
       && HAS_QUORUM(G(n), GROUP(n).holders & (BIT(n) | BIT(peer))) -> \
       commit_command(G(n), BIT(n) | BIT(peer)); record_votes(G(n), n); record_votes(G(n), peer) }

#define NODE_STEPS(n) \
  PEER_STEPS(n, (n + 1) % 3) PEER_STEPS(n, (n + 2) % 3) POLL_STEP(n, ALL) \
  :: d_step { G(n) != NONE -> end_session(n) } \
  :: d_step { restart_process(n) } \
  :: d_step { n == LOSSY_NODE && disk_count[n] > 0 -> restart_process(n); disk_count[n]-- } \
  :: d_step { n == LOSSY_NODE -> restart_process(n); is_moved = !is_moved } \
  OLD_CLAIM_STEPS(n) \
  :: d_step { G(n) == NONE && polled[n] != 0 -> start_server(n); \
       G(n) = (MEMBERS(0) == 0 -> 0 : (MEMBERS(1) == 0 -> 1 : 2)); \
       GROUP(n).invited = polled[n]; GROUP(n).live_invited = live_polled[n]; \
       polled[n] = 0; live_polled[n] = 0; GROUP(n).command_count = disk_count[n]; \
       GROUP(n).old_voters = BIT(n); GROUP(n).live_old = BIT(n); \
       GROUP(n).last_old = BIT(n) & WITH_MEMORY; append_voters(G(n), n, BIT(n), BIT(n), GROUP(n).last_old) } \
  :: d_step { MAY_LEAD(n) && GROUP(n).new_voters == BIT(n) && HAVE_ALL_JOINED(n) -> \
       append_voters(G(n), n, GROUP(n).invited, FOUNDING_SESSIONS(n), FOUNDING_SESSIONS(n) & WITH_MEMORY) } \
  CONFIGURATION_STEP(n, ALL)

#ifdef PARTNER_ON_DISK
/* An old disk shows a configuration of two voters that has long been replaced. */
#define OLD_CLAIM_STEPS(n) \
  :: d_step { n == LOSSY_NODE -> restart_process(n); partner[n] = BIT((n + 1) % 3); disk_count[n] = 0 }
#else
#define OLD_CLAIM_STEPS(n)
#endif

active proctype run_controllers() {
  d_step { group_of[0] = NONE; group_of[1] = NONE; group_of[2] = NONE }
  do
  NODE_STEPS(0) NODE_STEPS(1) NODE_STEPS(2)
  od
}
