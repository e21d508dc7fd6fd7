"""Keeps what PyTorch's own pickles lose: gradients, and the memory that tensors share."""

from __future__ import annotations

import sys
from typing import Any

from . import receiver
from .objects import Reduced


def reduce(value: Any, storages: dict[object, Any], arrays: dict[int, Any]) -> Reduced | None:
    """storages has those met so far, and arrays the NumPy arrays that are sent, by their IDs."""
    if type(value).__module__ not in ("torch", "torch.storage", "torch.nn.parameter"):
        return None
    torch = sys.modules["torch"]
    if isinstance(value, torch.Tensor) and value.is_leaf and value.grad is not None:
        return _with_gradient, (value.__reduce_ex__(5)[:2], value.grad)
    if type(value) is not torch.storage.TypedStorage:
        return None
    memory = value._untyped_storage
    for array in arrays.values():
        if (array.ctypes.data, array.nbytes) == (memory.data_ptr(), memory.nbytes()):
            return _storage_of, (array, value.dtype)
    first = storages.setdefault((memory._cdata, value.dtype), value)
    return None if first is value else (receiver.first, (first,))


def _with_gradient(made: Reduced, gradient: object) -> object:
    (tensor := made[0](*made[1])).grad = gradient
    return tensor


def _storage_of(array: Any, dtype: object) -> object:
    torch = __import__("torch")
    return torch.from_numpy(array.ravel("K").view("uint8")).view(dtype)._typed_storage()
