"""The exceptions of the package."""


class ApiError(Exception):
    """A response with a status of 400 or above. `code` is the API's error code, such as "late"."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} (HTTP {self.status}, {self.code})"


class ModelMismatchError(ValueError):
    """The module does not match the network's model."""


class UnsupportedError(ValueError):
    """The model or the optimizer is of a kind that Lab cannot synchronize."""


class RunEndedError(Exception):
    """The labs voted to end the run, so no further round opens."""


class LabRemovedError(Exception):
    """The labs voted to remove this lab from the roster, or to give it weight 0, so no further update of it counts."""


class RecipeChangedError(Exception):
    """The labs voted for another recipe, and nothing that the Lab was given follows the recipe."""


FinalError = RunEndedError | LabRemovedError | RecipeChangedError
"""A step raises these after it has loaded the last model."""
