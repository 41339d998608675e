/* One written log on three nodes: a roll into a segment that may have a non-voter, and a recovery.
   Every node may restart at any time, and node LOSSY_NODE may then lose any of its entries.
   The writer may be slow at any point, which also stands for its death.

   Checked: the recorded end is never below an acknowledged entry, and every entry below it is on
   a node that keeps its disk.

   Each of these macros removes one safeguard, and must produce a counterexample:
   Faults: TRUST_RESTARTED TRUST_NON_VOTER TRUST_ONE_OF_THREE NON_VOTER_ACKNOWLEDGES
   Faults: DEMOTE_KEPT_NODE END_AT_KEEPING_ROLL
   Variants: LOSSY_NODE=0 LOSSY_NODE=2 */
#ifndef LOSSY_NODE
#define LOSSY_NODE 0
#endif
#define ENTRY_COUNT 2
#define NONE 255

mtype = { WRITING, ROLLING, STOPPED };

/* Nodes. Bit e of entries[n] says whether node n holds entry e. */
byte entries[3];
bool is_fenced[3];
bool has_restarted[6]; /* By segment * 3 + node: since the start that the segment lists. */

/* The writer. A keeping roll keeps the nodes 0 and 1. */
mtype phase = WRITING;
byte writer_segment, acknowledged_offset, durable_offset[3];
byte keeping_roll_offset = NONE, final_roll_offset = NONE;

/* The controllers' record, and the recovery. */
byte segment, base_offset, non_voter = NONE, end_offset = NONE, target_offset = NONE;
byte reported_offset[3] = NONE, index;
bool is_recovering, is_trusted[3], has_target[3];

#define HOLDS(n, e) ((entries[n] >> (e)) & 1)
#define TAIL_FROM(n, start) \
  (start >= 2 -> 2 : (!HOLDS(n, start) -> start : (start == 0 && !HOLDS(n, 1) -> 1 : 2)))
#define TAIL(n, s) (s == 0 -> TAIL_FROM(n, 0) : TAIL_FROM(n, base_offset))
#define IS_VOTER(n, s) (s == 0 || non_voter != n)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define REPORTED(n) (reported_offset[n] == NONE -> 0 : reported_offset[n])
#define HAS_ANSWERED(n) (reported_offset[n] != NONE || !IS_VOTER(n, segment))
#define HAS_NEXT(n) (durable_offset[n] > acknowledged_offset)
#define IS_SAFE(e) (HOLDS((LOSSY_NODE + 1) % 3, e) || HOLDS((LOSSY_NODE + 2) % 3, e))
#define TRUSTED_COUNT (is_trusted[0] + is_trusted[1] + is_trusted[2])

#ifdef NON_VOTER_ACKNOWLEDGES
#define MAY_ACKNOWLEDGE(n) true
#else
#define MAY_ACKNOWLEDGE(n) IS_VOTER(n, writer_segment)
#endif
#if defined(TRUST_RESTARTED)
#define IS_TRUSTED(n) IS_VOTER(n, segment)
#elif defined(TRUST_NON_VOTER)
#define IS_TRUSTED(n) (!has_restarted[segment * 3 + n])
#else
#define IS_TRUSTED(n) (IS_VOTER(n, segment) && !has_restarted[segment * 3 + n])
#endif
#ifdef TRUST_ONE_OF_THREE
#define MIN_TRUSTED_COUNT 1
#else
#define MIN_TRUSTED_COUNT (non_voter == NONE -> 2 : 1)
#endif

inline check_end() {
  assert(end_offset == NONE || end_offset >= acknowledged_offset);
  assert(end_offset == NONE || ((end_offset < 1 || IS_SAFE(0)) && (end_offset < 2 || IS_SAFE(1))))
}

inline record_end(offset) {
  end_offset = offset;
  target_offset = NONE;
  for (index : 0 .. 2) { reported_offset[index] = NONE; is_trusted[index] = false; has_target[index] = false }
  index = 0;
  check_end()
}

inline restart_node(n) {
  has_restarted[n] = (writer_segment == 0);
  has_restarted[3 + n] = (segment == 1);
  is_fenced[n] = false
}

inline commit_roll(offset, demoted_node, keeps_nodes) {
  segment = 1;
  base_offset = offset;
  non_voter = demoted_node;
  has_restarted[3] = keeps_nodes && has_restarted[0];
  has_restarted[4] = keeps_nodes && has_restarted[1]
}

#define NODE_STEPS(n) \
  :: d_step { !HOLDS(n, 0) -> entries[n] = entries[n] | 1 } \
  :: d_step { !HOLDS(n, 1) -> entries[n] = entries[n] | 2 } \
  :: d_step { phase != STOPPED && MAY_ACKNOWLEDGE(n) && !is_fenced[n] && !has_restarted[writer_segment * 3 + n] -> \
       durable_offset[n] = MAX(durable_offset[n], TAIL(n, writer_segment)) } \
  :: d_step { restart_node(n) } \
  :: d_step { n == LOSSY_NODE -> entries[n] = entries[n] & 1; restart_node(n) } \
  :: d_step { n == LOSSY_NODE -> entries[n] = entries[n] & 2; restart_node(n) } \
  :: d_step { is_recovering && end_offset == NONE && target_offset == NONE && reported_offset[n] == NONE -> \
       is_fenced[n] = true; reported_offset[n] = TAIL(n, segment); is_trusted[n] = IS_TRUSTED(n) } \
  :: d_step { end_offset == NONE && target_offset != NONE && TAIL(n, segment) >= target_offset -> has_target[n] = true } \
  :: d_step { segment == 0 && !is_recovering && final_roll_offset != NONE -> \
       commit_roll(final_roll_offset, n, false) }

#define MAY_KEEP (segment == 0 && !is_recovering && keeping_roll_offset != NONE)

active proctype run_log() {
  do
  NODE_STEPS(0) NODE_STEPS(1) NODE_STEPS(2)

  /* The writer. */
  :: d_step { (phase == WRITING && HAS_NEXT(0) + HAS_NEXT(1) + HAS_NEXT(2) >= 2) ||
       (phase == ROLLING && HAS_NEXT(0) && HAS_NEXT(1)) -> acknowledged_offset++; check_end() }
  :: d_step { phase == WRITING && writer_segment == 0 ->
       phase = ROLLING; keeping_roll_offset = acknowledged_offset }
  :: d_step { phase != STOPPED -> phase = STOPPED; final_roll_offset = acknowledged_offset;
       durable_offset[0] = 0; durable_offset[1] = 0; durable_offset[2] = 0 }
  :: d_step { segment == 1 && writer_segment == 0 ->
       writer_segment = 1; phase = WRITING; final_roll_offset = NONE; keeping_roll_offset = NONE;
       has_restarted[0] = false; has_restarted[1] = false; has_restarted[2] = false;
       durable_offset[0] = 0; durable_offset[1] = 0; durable_offset[2] = 0 }

  /* Rolls. */
  :: d_step { segment == 0 && !is_recovering && final_roll_offset != NONE ->
       commit_roll(final_roll_offset, NONE, false) }
  :: d_step { MAY_KEEP -> commit_roll(keeping_roll_offset, NONE, true) }
  :: d_step { MAY_KEEP -> commit_roll(keeping_roll_offset, 2, true) }
#ifdef DEMOTE_KEPT_NODE
  :: d_step { MAY_KEEP -> commit_roll(keeping_roll_offset, 1, false) }
#endif

  /* The recovery. */
  :: d_step { !is_recovering -> is_recovering = true }
  :: d_step { end_offset == NONE && target_offset == NONE && (TRUSTED_COUNT >= MIN_TRUSTED_COUNT ||
       (HAS_ANSWERED(0) && HAS_ANSWERED(1) && HAS_ANSWERED(2))) ->
       target_offset = MAX(REPORTED(0), MAX(REPORTED(1), REPORTED(2)));
       for (index : 0 .. 2) { reported_offset[index] = NONE; is_trusted[index] = false }; index = 0 }
  :: d_step { end_offset == NONE && has_target[0] + has_target[1] + has_target[2] >= 2 ->
       record_end(target_offset) }
  :: d_step { is_recovering && end_offset == NONE && writer_segment == segment &&
       final_roll_offset != NONE -> record_end(final_roll_offset) }
#ifdef END_AT_KEEPING_ROLL
  :: d_step { is_recovering && end_offset == NONE && writer_segment == segment &&
       keeping_roll_offset != NONE -> record_end(keeping_roll_offset) }
#endif
  od
}
