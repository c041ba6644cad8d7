// Builds the page from nodes. A string always becomes a text node, so no document's text is ever parsed as markup.

/**
 * @template {HTMLElement} T
 * @param {string} selector
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(selector, type) {
  const element = document.querySelector(selector);
  if (!(element instanceof type)) {
    throw new TypeError(`The page has no ${type.name} at ${selector}`);
  }
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tagName
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Appends the first chunk, and a button that appends the next. Laying out all of a large value would block the tab.
 * @param {HTMLElement} parent
 * @param {() => {nodes: HTMLElement[], hasMore: boolean}} renderNextChunk
 */
export function appendChunks(parent, renderNextChunk) {
  const button = createElement("button", "more", "Show more");
  const appendChunk = () => {
    const { nodes, hasMore } = renderNextChunk();
    button.before(...nodes);
    if (!hasMore) {
      if (nodes[0] && document.activeElement === button) {
        nodes[0].tabIndex = -1;
        nodes[0].focus({ preventScroll: true });
      }
      button.remove();
    }
  };
  button.addEventListener("click", appendChunk);
  parent.append(button);
  appendChunk();
}

/**
 * Replaces only the children that differ, so that a refresh keeps the focus and an open tooltip.
 * @param {HTMLElement} parent
 * @param {HTMLElement[]} children
 */
export function updateChildren(parent, children) {
  const previousChildren = [...parent.children];
  children.forEach((child, index) => {
    const previous = previousChildren[index];
    if (!previous) {
      parent.append(child);
    } else if (!previous.isEqualNode(child)) {
      const hadFocus = previous === document.activeElement;
      previous.replaceWith(child);
      if (hadFocus) {
        child.focus({ preventScroll: true });
      }
    }
  });
  previousChildren.slice(children.length).forEach((child) => child.remove());
}
