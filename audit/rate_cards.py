"""Recomputes the checksums of the components of rate.yaml that keep state for 500,000 keys."""

from collections import defaultdict

from expected_custom import extend_digest
from model import SECOND_MS, Row

CARD_COUNT = 500_009
CARD_EVENT_DIVISOR = 4
BURST_GAP_MS = 5_000
PERIOD_MS = 20_000
CARD_HOLD_AMOUNT = 1_500


class CardModel:
    """Takes the events in the order of their ids, which is also that of their times."""

    def __init__(self) -> None:
        self._balances = [0] * CARD_COUNT
        # The time of the last event and the digest, for each card with a timer.
        self._bursts: dict[int, tuple[int, int]] = {}
        self._period = 0
        # None once the card has crossed the threshold in this period.
        self._period_totals: dict[int, int | None] = {}
        self._checksums: dict[str, dict[int, list[int]]] = defaultdict(lambda: defaultdict(lambda: [0, 0]))

    def add_event(self, event_id: int, time: int, card: int, amount: int) -> None:
        self._balances[card] += amount
        self._add_row("balance_checksums", time - time % SECOND_MS, card, self._balances[card])
        last_time, digest = self._bursts.get(card, (time, 0))
        if time - last_time > BURST_GAP_MS:
            self._end_burst(card)
            digest = 0
        self._bursts[card] = time, extend_digest(digest, event_id)
        if time - time % PERIOD_MS != self._period:
            self._period, self._period_totals = time - time % PERIOD_MS, {}
        if (total := self._period_totals.get(card, 0)) is not None:
            is_crossing = total + amount >= CARD_HOLD_AMOUNT
            self._period_totals[card] = None if is_crossing else total + amount
            if is_crossing:
                self._add_row("card_hold_checksums", self._period, card, event_id)

    def finish_sinks(self) -> dict[str, list[Row]]:
        """Fires the remaining timers, as the end of the stream does."""
        for card in self._bursts:
            self._end_burst(card)
        return {sink: [(time, *sums) for time, sums in rows.items()] for sink, rows in self._checksums.items()}

    def _end_burst(self, card: int) -> None:
        last_time, digest = self._bursts[card]
        self._add_row("burst_checksums", (last_time + BURST_GAP_MS) // SECOND_MS * SECOND_MS, card, digest)

    def _add_row(self, sink: str, window_start: int, card: int, value: int) -> None:
        sums = self._checksums[sink][window_start]
        sums[0] += 1
        sums[1] += (card % 997 + 1) * value
