// Keyboard access to lists. A list is one tab stop, and the arrow keys move among its elements with data-item.

const findItems = (list) => [...list.querySelectorAll("[data-item]")];

// moveIndex returns the index to which a key moves, or null if it is not a navigation key.
export function moveIndex({ key, altKey, ctrlKey, metaKey }, index, length) {
  const step = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, PageUp: -10, PageDown: 10, Home: -length, End: length }[key];
  return step && !altKey && !ctrlKey && !metaKey ? Math.min(Math.max(index + step, 0), length - 1) : null;
}

function setTabStop(list, tabStop) {
  for (const item of findItems(list)) item.setAttribute("tabindex", item === tabStop ? 0 : -1);
}

// keepFocus calls update, which rewrites list, and leaves the focus on the item with the same data-item.
export function keepFocus(list, update) {
  const focusedKey = list.contains(document.activeElement) ? document.activeElement.dataset.item : undefined;
  update();
  const items = findItems(list);
  const tabStop = items.find((item) => item.dataset.item === focusedKey) ?? items[0];
  setTabStop(list, tabStop);
  if (focusedKey !== undefined) tabStop?.focus({ preventScroll: true });
}

export function handleListKey(event) {
  const list = event.target.closest("[data-list]");
  if (!list) return;
  const items = findItems(list);
  const index = moveIndex(event, items.indexOf(event.target), items.length);
  if (index !== null) {
    event.preventDefault();
    setTabStop(list, items[index]);
    items[index].focus();
  } else if (event.key === "Enter" || event.key === " ") {
    event.preventDefault();
    event.target.dispatchEvent(new MouseEvent("click", { bubbles: true }));
  }
}
