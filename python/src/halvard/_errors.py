import logging

# For what a script should know, though its call succeeded.
log = logging.getLogger("halvard")


class HalvardError(Exception):
    """A failure whose text names the cause."""


class RefusedError(HalvardError):
    """The cluster refused a request, which had no effect. `status` is the HTTP status."""

    def __init__(self, cause: str, status: int) -> None:
        super().__init__(cause, status)
        self.status = status

    def __str__(self) -> str:
        return str(self.args[0])


class UnavailableError(HalvardError):
    """No gateway could answer in time. A command may yet take effect."""
