/* One offset of a log whose restricted writer sends any of two entries to each of three voters, and
   calls it committed or not as it likes. Every node may restart at any time, and node 0 may then
   lose its disk. Any node may be slow at any point, which also stands for its death.

   Checked: all nodes serve the same entry, and no recovery ends the log before a served entry.

   Each of these macros removes one safeguard, and must produce a counterexample:
   Faults: TRUST_RESTARTED SERVE_UNSYNCED SERVE_UNCONFIRMED COPY_WITHOUT_ALL_PEERS COPY_DESPITE_DIFFERENCE
   Variants: ALL_SAFEGUARDS */
#define NONE 255

/* Nodes. An entry is 1 or 2, or 0 if absent. */
byte entry[3];
bool is_compared[3], is_synced[3], is_fenced[3], has_restarted[3];

/* Messages, which may arrive at any later time. */
byte sent_hash[3];
bool has_confirmed[3];

/* The controllers' record, and the recovery. */
byte end_offset = NONE, served_entry;
bool is_recovering, has_reported[3], is_trusted[3], reports_entry[3], reports_compared[3];

#define IS_VOTING(n) (!is_fenced[n] && !has_restarted[n])
#define COUNT(flags) (flags[0] + flags[1] + flags[2])

#ifdef TRUST_RESTARTED
#define IS_TRUSTED(n) true
#else
/* A restarted node knows from its machine's memory whether it has confirmed. Without that memory it
   does not count, which is covered because the recovery need not use a trusted report. */
#define IS_TRUSTED(n) (!has_restarted[n] || !has_confirmed[n] || is_compared[n])
#endif
#ifdef SERVE_UNSYNCED
#define IS_DECIDED(n) is_compared[n]
#else
#define IS_DECIDED(n) is_synced[n]
#endif
#ifdef SERVE_UNCONFIRMED
#define HAS_CONFIRMED(n) true
#else
#define HAS_CONFIRMED(n) has_confirmed[n]
#endif
/* Whether the answer of node `other` lets a node without an intact tail copy that of `peer`. */
#if defined(COPY_WITHOUT_ALL_PEERS)
#define ALLOWS_COPY(other, peer) true
#elif defined(COPY_DESPITE_DIFFERENCE)
#define ALLOWS_COPY(other, peer) (is_fenced[peer] && is_fenced[other] && !is_compared[other])
#else
#define ALLOWS_COPY(other, peer) (is_fenced[peer] && is_fenced[other] && !is_compared[other] && \
  (end_offset == NONE || entry[other] == 0 || entry[other] == entry[peer]))
#endif

inline serve_entry(n) {
  assert(end_offset != 0 && (served_entry == 0 || served_entry == entry[n]));
  served_entry = entry[n]
}

inline record_end(offset) {
  end_offset = offset;
  assert(end_offset == 1 || served_entry == 0)
}

inline restart_node(n) {
  is_compared[n] = is_synced[n];
  is_fenced[n] = is_recovering;
  has_restarted[n] = true
}

#define PEER_STEPS(n, peer, other) \
  :: d_step { entry[n] != 0 && IS_VOTING(n) && sent_hash[peer] == entry[n] -> is_compared[n] = true } \
  :: d_step { entry[n] != 0 && is_fenced[n] && entry[peer] == entry[n] -> is_compared[n] = true } \
  :: d_step { !is_compared[n] && is_compared[peer] -> entry[n] = entry[peer]; is_compared[n] = true } \
  :: d_step { entry[n] == 0 && ((!has_restarted[n] && end_offset == NONE) || ALLOWS_COPY(other, peer)) -> \
       entry[n] = entry[peer] } \
  :: d_step { IS_DECIDED(n) && !is_fenced[n] && HAS_CONFIRMED(peer) -> has_confirmed[n] = true; serve_entry(n) } \
  :: d_step { end_offset == NONE && is_trusted[n] && is_trusted[peer] -> \
       record_end((reports_compared[n] || reports_compared[peer])) }

#define NODE_STEPS(n, first, second) PEER_STEPS(n, first, second) PEER_STEPS(n, second, first) \
  :: d_step { entry[n] == 0 && IS_VOTING(n) -> entry[n] = 1 } \
  :: d_step { entry[n] == 0 && IS_VOTING(n) -> entry[n] = 2 } \
  :: d_step { IS_VOTING(n) -> sent_hash[n] = entry[n] } \
  :: d_step { is_synced[n] = is_compared[n] } \
  :: d_step { IS_DECIDED(n) && !is_fenced[n] -> has_confirmed[n] = true } \
  :: d_step { is_compared[n] && end_offset == 1 -> serve_entry(n) } \
  :: d_step { restart_node(n) } \
  :: d_step { n == 0 -> is_synced[n] = false; restart_node(n) } \
  :: d_step { n == 0 -> entry[n] = 0; is_synced[n] = false; restart_node(n) } \
  :: d_step { is_recovering -> is_fenced[n] = true } \
  :: d_step { is_fenced[n] && end_offset == NONE -> is_synced[n] = is_compared[n]; has_reported[n] = true; \
       is_trusted[n] = IS_TRUSTED(n); reports_entry[n] = (entry[n] != 0); reports_compared[n] = is_compared[n] }

active proctype run_log() {
  do
  NODE_STEPS(0, 1, 2) NODE_STEPS(1, 0, 2) NODE_STEPS(2, 0, 1)
  :: d_step { is_recovering = true }
  :: d_step { end_offset == NONE && COUNT(reports_compared) >= 2 -> record_end(1) }
  :: d_step { end_offset == NONE && COUNT(has_reported) == 3 && COUNT(reports_entry) == 0 -> record_end(0) }
  od
}
