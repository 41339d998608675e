"""A fault schedule that is short enough for every run of CI."""

from collections.abc import Callable
from functools import partial

from faults import FaultSchedule


class ShortFaultSchedule(FaultSchedule):
    def _create_rounds(self) -> list[Callable[[], None]]:
        return [
            partial(self._fail_nodes, {"controller": "kill", "ingest": "wipe", "worker": "corrupt", "gateway": "kill"}),
            partial(
                self._fail_nodes, {"controller": "pause", "ingest": "roll_back", "worker": "wipe", "sequencer": "kill"}
            ),
            self._kill_everything,
        ]
