// Light or dark: as the system has it, until the reader chooses.

const THEME = "theme";

export function restoreTheme() {
  document.documentElement.style.colorScheme = localStorage.getItem(THEME) ?? "";
}

export function toggleTheme() {
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  localStorage.setItem(
    THEME,
    (localStorage.getItem(THEME) ?? system) === "dark" ? "light" : "dark",
  );
  restoreTheme();
}
