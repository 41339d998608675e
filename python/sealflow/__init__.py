"""A client of Sealflow's HTTP gateway."""

from sealflow.client import Client
from sealflow.consumer import Consumer
from sealflow.errors import SealflowError, UnavailableError
from sealflow.producer import Producer, RejectedRecordsError, Rejection, SendResult
from sealflow.table import Answer, Table

__all__ = [
    "Answer",
    "Client",
    "Consumer",
    "Producer",
    "RejectedRecordsError",
    "Rejection",
    "SealflowError",
    "SendResult",
    "Table",
    "UnavailableError",
]
