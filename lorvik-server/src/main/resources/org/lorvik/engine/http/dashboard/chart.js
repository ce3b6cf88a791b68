// A canvas in CSS pixels, with the style sheet's colors and tooltips.

const COLOR_NAMES = [
  "page",
  "border",
  "text",
  "muted",
  "normal",
  "checkpoint",
  "lost",
  "recomputing",
  "recovered",
  "moved",
  "unrecovered",
  "leaderless",
];

export class Chart {
  #regions = [];

  constructor(id) {
    this.canvas = document.getElementById(id);
    this.context = this.canvas.getContext("2d");
    const tooltip = document.getElementById("tooltip");
    this.canvas.addEventListener("pointermove", (event) => {
      const region = this.#regions.findLast(
        ({ x, y, width, height }) =>
          event.offsetX >= x &&
          event.offsetX < x + width &&
          event.offsetY >= y &&
          event.offsetY < y + height,
      );
      tooltip.hidden = !region;
      tooltip.textContent = region?.getText() ?? "";
      tooltip.style.left = `${Math.min(event.clientX + 12, innerWidth - 340)}px`;
      tooltip.style.top = `${event.clientY + 16}px`;
    });
    this.canvas.addEventListener("pointerleave", () => {
      tooltip.hidden = true;
    });
  }

  getWidth() {
    return this.canvas.clientWidth;
  }

  /** Clears the canvas. `description` is what a screen reader announces for it. */
  startFrame(height, description) {
    const style = getComputedStyle(document.documentElement);
    this.colors = Object.fromEntries(
      COLOR_NAMES.map((name) => [name, style.getPropertyValue(`--${name}`)]),
    );
    this.canvas.style.height = `${height}px`;
    this.canvas.width = this.getWidth() * devicePixelRatio;
    this.canvas.height = height * devicePixelRatio;
    this.canvas.setAttribute("aria-label", description);
    this.context.scale(devicePixelRatio, devicePixelRatio);
    this.context.font = `12px ${style.fontFamily}`;
    this.context.textBaseline = "middle";
    this.#regions = [];
  }

  fillRectangle(color, x, y, width, height, opacity = 1) {
    this.context.globalAlpha = opacity;
    this.context.fillStyle = this.colors[color];
    this.context.fillRect(x, y, width, height);
  }

  drawText(color, text, x, y, alignment = "left") {
    this.context.globalAlpha = 1;
    this.context.fillStyle = this.colors[color];
    this.context.textAlign = alignment;
    this.context.fillText(text, x, y);
  }

  addTooltip(x, y, width, height, getText) {
    this.#regions.push({ x, y, width, height, getText });
  }
}
