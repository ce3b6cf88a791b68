// Builds elements. Every string becomes a text node, and none is parsed as HTML.

export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** Replaces only the children that differ, which preserves selections, focus and clicks. */
export function updateChildren(id, children) {
  const parent = document.getElementById(id);
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) {
      parent.append(child);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  while (parent.children.length > children.length) {
    parent.lastChild.remove();
  }
}

export function createBadge(className, text) {
  return createElement("span", `badge ${className}`, text);
}
