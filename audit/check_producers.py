"""Replays each producer's sessions against docs/clients.md, and derives which events are saved.

The saved events follow from the producers' calls and results alone, never from the pipeline's output.
"""

from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass, field
from itertools import zip_longest
from math import inf

from expected import group_by
from history import Call, History
from model import KEY_COUNT, MAX_AMOUNT, OPEN, Event, Violation, apply_seal, create_event
from producers import GATEWAY_PRODUCER

SAVED = "SAVED"
REMEMBERED_REFUSAL_COUNT = 256
EXACT_CHECKSUM_COUNT = 1024
LEGACY_EXACT_CHECKSUM_COUNT = 1024
LEGACY_LEADING_CHECKSUM_COUNT = 16
LEGACY_DISTANCE_PER_RANGE_LENGTH = 16


@dataclass
class ProducerModel:
    """The log of one producer as the client API describes it."""

    source: str
    name: str
    is_removable: bool
    violations: list[Violation]
    counts: Counter[str]
    upgraded_at: float
    had_checksums: bool
    # The events for which the earlier release has certainly logged a checksum, alone or in a range.
    legacy_checksums: set[int] = field(default_factory=set)
    # The leading sequence numbers that an earlier release has used.
    legacy_count: int = 0
    # The event and the outcome of each sequence number; the audit leaves no gaps.
    log: list[tuple[Event, str]] = field(default_factory=list)
    refused_sequences: list[int] = field(default_factory=list)
    confirmed_sequence: int = -1
    confirmed_seals: list[int] = field(default_factory=lambda: [OPEN] * KEY_COUNT)
    requested_seals: list[int] = field(default_factory=lambda: [OPEN] * KEY_COUNT)
    # When each seal was requested, with the sealed time of every key from then on.
    seal_timeline: list[tuple[float, list[int]]] = field(default_factory=list)
    # The intervals in which the producer was certainly in the producer set.
    memberships: list[tuple[float, float]] = field(default_factory=list)

    def replay_session(self, opening: Call, calls: list[Call], successor: Call | None, reopened_at: float) -> None:
        """reopened_at is the start of the next attempt to open, which may fence the session even if it fails."""
        fenced_at = successor.ended_at if successor else inf
        self._check_opening(opening)
        if self.had_checksums:
            self._record_legacy_checksums(calls)
        sealed_times = list(opening.result["sealed_times"])
        member_until = opening.ended_at
        for call in calls:
            if call.request["operation"] == "seal":
                apply_seal(sealed_times, call.request)
                apply_seal(self.requested_seals, call.request)
                self.seal_timeline.append((call.started_at, list(self.requested_seals)))
                if call.has_succeeded:
                    apply_seal(self.confirmed_seals, call.request)
            elif call.request["operation"] == "send":
                is_new = call.request["first_sequence"] + len(call.request["rows"]) > len(self.log)
                self._replay_send(call, sealed_times)
                if is_new and call.has_succeeded:
                    member_until = call.started_at
                if is_new and call.started_at > fenced_at:
                    self.counts["batches of fenced sessions"] += 1
                    if call.has_succeeded:
                        self._report(
                            "fencing", f"a batch sent at {call.started_at:.3f} s by a fenced session succeeded"
                        )
        if any(call.result.get("error") == "PRODUCER_FENCED" and call.ended_at < reopened_at for call in calls):
            self.counts["sessions ended by a removal"] += 1
            if not self.is_removable:
                self._report(
                    "fencing", f"the session opened at {opening.ended_at:.3f} s was fenced without a successor"
                )
        self.memberships.append((opening.ended_at, member_until) if self.is_removable else (0, inf))

    def _record_legacy_checksums(self, calls: list[Call]) -> None:
        """b34eadf1 commits the checksums of a producer's first events, and of an HTTP request, before it answers.

        It logs those of a session's other events before each retry, and commits them with the next new events.
        The first events get no such treatment once a retry or an earlier session has logged any checksum.
        """
        is_gateway = (self.source, self.name) == (GATEWAY_PRODUCER.source, GATEWAY_PRODUCER.name)
        committed_end = logged_end = sent_end = len(self.log)
        for call in calls:
            if call.request["operation"] != "send":
                continue
            if not call.has_succeeded or call.ended_at > self.upgraded_at:
                return
            end = call.request["first_sequence"] + len(call.request["rows"])
            if call.request["first_sequence"] < sent_end:
                logged_end = sent_end
            if is_gateway:
                self.legacy_checksums.update(range(sent_end, end))
            elif end >= LEGACY_LEADING_CHECKSUM_COUNT and logged_end == 0:
                self.legacy_checksums.update(range(LEGACY_LEADING_CHECKSUM_COUNT))
            if end > sent_end:
                self.legacy_checksums.update(range(committed_end, logged_end))
                committed_end, sent_end = logged_end, end

    def _may_lack_checksum(self, sequence: int, call: Call) -> bool:
        """Returns whether an earlier release has saved the event, and call may not repeat a whole range with it."""
        if call.ended_at < self.upgraded_at or sequence >= self.legacy_count or self.log[sequence][1] != SAVED:
            return False
        radius = 0
        if self.legacy_count > LEGACY_EXACT_CHECKSUM_COUNT:
            radius = min(sequence, self.legacy_count - sequence) // LEGACY_DISTANCE_PER_RANGE_LENGTH
        repeated = range(call.request["first_sequence"], call.request["first_sequence"] + len(call.request["rows"]))
        return not all(
            each in repeated and each in self.legacy_checksums
            for each in range(sequence - radius, sequence + radius + 1)
        )

    def _get_changed_retry_outcomes(self, sequence: int) -> set[str]:
        """Returns the permitted outcomes of an event that differs from the first one with its sequence number."""
        original_outcome = self.log[sequence][1]
        if original_outcome != SAVED:
            return {original_outcome, "SEQUENCE_CONFLICT", "OUTCOME_UNKNOWN"}
        has_own_checksum = sequence >= max(self.legacy_count, len(self.log) - EXACT_CHECKSUM_COUNT)
        return {"SEQUENCE_CONFLICT"} if has_own_checksum else {"SEQUENCE_CONFLICT", "OUTCOME_UNKNOWN"}

    def _check_opening(self, opening: Call) -> None:
        self.counts["sessions"] += 1
        last_saved, sealed_times = opening.result["last_saved"], opening.result["sealed_times"]
        context = f"the session opened at {opening.ended_at:.3f} s"
        if not self.confirmed_sequence <= last_saved < len(self.log):
            self._report(
                "durability",
                f"{context} has last_saved={last_saved}; {self.confirmed_sequence} was confirmed"
                f" and {len(self.log) - 1} was sent",
            )
        self.counts["unsaved events of ended sessions"] += len(self.log[last_saved + 1 :])
        del self.log[last_saved + 1 :]
        self.legacy_count = min(self.legacy_count, len(self.log))
        del self.refused_sequences[bisect_left(self.refused_sequences, last_saved + 1) :]
        self.confirmed_sequence = last_saved
        if any(map(int.__lt__, sealed_times, self.confirmed_seals)):
            self._report("late events", f"{context} has lost a confirmed seal")
        if any(map(int.__gt__, sealed_times, self.requested_seals)):
            self.counts["joins behind closed windows"] += 1
            if not self.is_removable:
                self._report("no early output", f"{context} has a seal that the producer never requested")
        self.confirmed_seals = list(sealed_times)
        self.requested_seals = list(map(max, self.requested_seals, sealed_times))
        self.seal_timeline.append((opening.started_at, list(self.requested_seals)))

    def _replay_send(self, call: Call, sealed_times: list[int]) -> None:
        refusals = dict(call.result.get("refusals", []))
        for sequence, row in enumerate(call.request["rows"], call.request["first_sequence"]):
            is_retry = sequence < len(self.log)
            if not is_retry:
                self._append_event(create_event(row), sealed_times)
                if call.started_at < self.upgraded_at:
                    self.legacy_count = len(self.log)
            if not call.has_succeeded or sequence >= len(self.log):
                continue
            expected, actual = self.log[sequence][1], refusals.get(sequence, SAVED)
            if is_retry and create_event(row) != self.log[sequence][0]:
                self.counts["changed retries"] += 1
                if actual not in self._get_changed_retry_outcomes(sequence):
                    self._report("retries", f"sequence {sequence}, changed at {call.started_at:.3f} s, got {actual}")
                continue
            self.counts["retried events" if is_retry else f"events with the outcome {actual}"] += 1
            self.confirmed_sequence = max(self.confirmed_sequence, sequence)
            if actual == "OUTCOME_UNKNOWN" and self._may_lack_checksum(sequence, call):
                # An earlier release may have stored no checksum, and only a compared retry counts as saved.
                self.counts["uncompared retries of an earlier release's events"] += 1
            elif actual != expected and not (is_retry and actual == "OUTCOME_UNKNOWN" and self._is_forgotten(sequence)):
                promise = "retries" if is_retry else "late events"
                self._report(
                    promise, f"sequence {sequence}, sent at {call.started_at:.3f} s, got {actual}, not {expected}"
                )

    def _append_event(self, event: Event, sealed_times: list[int]) -> None:
        outcome = SAVED
        if event.amount > MAX_AMOUNT:
            outcome = "INVALID_EVENT"
        elif event.time < sealed_times[event.key]:
            outcome = "WINDOW_SEALED"
        if outcome != SAVED:
            self.refused_sequences.append(len(self.log))
        self.log.append((event, outcome))

    def _is_forgotten(self, sequence: int) -> bool:
        later_count = len(self.refused_sequences) - bisect_left(self.refused_sequences, sequence)
        return later_count > REMEMBERED_REFUSAL_COUNT

    def _report(self, promise: str, message: str) -> None:
        self.violations.append(Violation(promise, f"{self.source}/{self.name}: {message}"))


def replay_producers(history: History, violations: list[Violation], counts: Counter[str]) -> list[ProducerModel]:
    calls_by_session = group_by(history.calls, lambda call: call.request["handle"])
    openings = [call for call in history.calls if call.request["operation"] == "open"]
    producers = []
    for (source, name), attempts in group_by(
        openings, lambda call: (call.request["source"], call.request["producer"])
    ).items():
        sessions = [attempt for attempt in attempts if attempt.has_succeeded]
        if not sessions:
            continue
        is_removable = sessions[0].request["removable"]
        producer = ProducerModel(
            source, name, is_removable, violations, counts, history.upgraded_at, history.had_checksums
        )
        for opening, successor in zip_longest(sessions, sessions[1:]):
            reopened_at = next((call.started_at for call in attempts if call.started_at > opening.ended_at), inf)
            producer.replay_session(opening, calls_by_session[opening.request["handle"]], successor, reopened_at)
        producers.append(producer)
    return producers
