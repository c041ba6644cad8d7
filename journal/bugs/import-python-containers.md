# `import` split Python containers into wrong list elements

- **Found by** the independent tester of the clients, as a lead that was seen once.
- **Symptom.** The list cells `(1, 2)`, `frozenset({'a', 'b'})`, `array(['a', 'b'])` and `{'k': 1, 'j': 2}` became elements such as `(1` and `2)`, with exit status 0.
- **Cause.** `ListCells` recognized a tuple only by a leading quote, and split every other cell at its commas.
- **Fix.** A tuple that starts with a number is read. A dictionary, or a call around a list or set, is refused with its line.
- **Test.** `ListCellsTest`.
- **Cost.** A plain list whose first element starts like `f([` must be written as a JSON array.
