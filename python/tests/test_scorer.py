"""The interpreter aborts at its exit if a request thread of the Scorer is inside a PyTorch operation."""

import threading
from concurrent import futures
from typing import Any
from unittest import mock

from support import TIMEOUT_SECONDS, start_thread

from jinhollow.probe import Scorer


def create_blocking_mock(has_started: threading.Event, may_return: threading.Event) -> Any:
    return mock.Mock(side_effect=lambda *_: (has_started.set(), may_return.wait(TIMEOUT_SECONDS)))


def test_sample_that_arrives_after_stop_is_not_converted() -> None:
    has_started, may_return = threading.Event(), threading.Event()
    scorer = Scorer(mock.Mock(get_sample=create_blocking_mock(has_started, may_return)), [])
    scorer._convert_sample = mock.Mock()
    scorer.request_sample(1)
    assert has_started.wait(TIMEOUT_SECONDS)
    scorer.stop()
    may_return.set()
    assert scorer._sample.result(TIMEOUT_SECONDS) is None and not scorer._convert_sample.called


def test_stop_waits_for_conversion_of_sample() -> None:
    has_started, may_return = threading.Event(), threading.Event()
    scorer = Scorer(mock.Mock(), [])
    scorer._convert_sample = create_blocking_mock(has_started, may_return)
    scorer.request_sample(1)
    assert has_started.wait(TIMEOUT_SECONDS)
    stopping = start_thread(scorer.stop)
    assert not futures.wait([stopping], 0.1).done
    may_return.set()
    stopping.result(TIMEOUT_SECONDS)
