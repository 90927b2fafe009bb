// Line drawings on a grid of 24. Each stands beside words, so screen readers pass over it.

const RING = "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18z";
const BUST = "M10 4a4 4 0 1 0 0 8 4 4 0 0 0 0-8zM3 20c0-3 3-5 7-5s7 2 7 5";

const PATHS = {
  good: `${RING}M8 12.5l3 3 5-6`,
  bad: `${RING}M9 9l6 6M15 9l-6 6`,
  warn: "M12 4l10 16H2zM12 10v4M12 17v.1",
  info: `${RING}M12 11v5M12 8v.1`,
  busy: "M12 3a9 9 0 1 1-9 9",
  pending: RING,
  fleet: "M4 4h16v6H4zM4 14h16v6H4zM8 7h.1M8 17h.1",
  search: "M11 4a7 7 0 1 0 0 14 7 7 0 0 0 0-14zM16 16l5 5",
  shield: "M12 3l8 3v6c0 4.5-3.5 8-8 9-4.5-1-8-4.5-8-9V6zM9 12l2 2 4-4",
  leave: `${BUST}M17 10h5`,
  trail: "M6 3h12v18H6zM9.5 8h5M9.5 12h5M9.5 16h2",
  person: "M12 4a4 4 0 1 0 0 8 4 4 0 0 0 0-8zM5 20c0-3 3-5 7-5s7 2 7 5",
  group: `${BUST}M17 5a3.5 3.5 0 0 1 0 6M19.5 15.5c1.5 1 2.5 2.5 2.5 4.5`,
  resource: "M3 6h6l2 2h10v11H3z",
  store: "M12 3l9 5-9 5-9-5zM3 12l9 5 9-5M3 16l9 5 9-5",
  plus: "M12 5v14M5 12h14",
  cross: "M7 7l10 10M17 7L7 17",
  key: "M8 11a4.5 4.5 0 1 0 0 9 4.5 4.5 0 0 0 0-9zM11.5 12.5L20 4M16.5 7.5l3 3",
  download: "M12 4v11M7 11l5 5 5-5M5 20h14",
  theme: "M20 14A8 8 0 1 1 10 4a7 7 0 0 0 10 10z",
  exit: "M10 4H5v16h5M15 8l4 4-4 4M19 12H9",
};

const SVG = "http://www.w3.org/2000/svg";

export function icon(symbol) {
  const [svg, path] = ["svg", "path"].map((tag) => document.createElementNS(SVG, tag));
  path.setAttribute("d", PATHS[symbol]);
  svg.setAttribute("viewBox", "0 0 24 24");
  svg.setAttribute("aria-hidden", "true");
  svg.classList.add("icon", `icon-${symbol}`);
  svg.append(path);
  return svg;
}
