// Keeps YASGUI's tabs in the browser, whichever window they were written in.
//
// YASGUI stores all its tabs as one value, so each window would overwrite what the others have. Here a window changes
// only the tabs that it has changed itself. If another has changed the same tab, both are kept.

import { claimStorage } from "./api.js";
import { hasSignedOut } from "./session.js";

/** What a person would miss of a tab, as YASGUI stores it. */
export const contentOf = (tab) => tab && JSON.stringify([tab.name, tab.yasqe.value, tab.requestConfig.args]);

/** Takes over the storing of `yasgui`. `report` is told of each try, with the error if it failed. */
export function keepTabs(yasgui, report) {
  const own = yasgui.persistentConfig;
  /** For each tab of this window: the id that it is stored under, and the content that this window last read or stored. */
  let places = new Map(own.getTabs().map((id) => [id, { key: id, content: contentOf(own.getTab(id)) }]));

  own.toStorage = () => {
    if (hasSignedOut()) return;
    claimStorage();
    const stored = new Map(Object.entries(own.storage.get(own.storageId)?.tabConfig ?? {}));
    const isOurs = ({ key, content }) => !stored.has(key) || contentOf(stored.get(key)) === content;
    const next = new Map();
    for (const id of own.getTabs().filter((id) => own.getTab(id))) {
      const [before, content] = [places.get(id), contentOf(own.getTab(id))];
      const isChanged = content !== before?.content;
      const key = before && (!isChanged || isOurs(before)) ? before.key : Math.random().toString(36).slice(2);
      if (isChanged || (stored.has(key) && isOurs(before))) stored.set(key, { ...own.getTab(id), id: key });
      next.set(id, { key, content });
    }
    places.forEach((place, id) => !next.has(id) && isOurs(place) && stored.delete(place.key));
    const tabs = [...new Set([...[...next.values()].map(({ key }) => key), ...stored.keys()])].filter((key) => stored.has(key));
    const active = tabs.find((key) => key === next.get(own.getActiveId())?.key) ?? tabs[0];
    try {
      // With no time to expire, and without YASGUI's answer to a full storage, which is to empty it.
      own.storage.set(own.storageId, { tabs, active, tabConfig: Object.fromEntries(stored) });
      places = next;
      report();
    } catch (error) {
      report(error);
    }
  };
}
