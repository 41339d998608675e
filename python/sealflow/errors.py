"""The exceptions that every call may raise."""


class SealflowError(Exception):
    """A failure with one of the gateway's codes, such as PERMISSION_DENIED or CURSOR_EXPIRED."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class UnavailableError(SealflowError):
    """No gateway has completed the request within the client's timeout. It may still take effect."""
