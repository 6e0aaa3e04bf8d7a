// Orders branches as a tree, without recursion and without the DOM.
//
// A branch's parent may be deleted, and the parents of earlier releases can form a cycle. Each branch
// appears exactly once.

/**
 * @typedef {import("./api.js").Branch} Branch
 *
 * @typedef {object} TreeNode
 * @property {Branch} branch
 * @property {TreeNode | undefined} parent
 * @property {TreeNode[]} children
 * @property {number} depth -1 until it is visited.
 * @property {number} descendantCount
 */

/** Orders siblings: protected branches, others without a TTL, then the rest; each by name. */
function compareNodes(/** @type {TreeNode} */ first, /** @type {TreeNode} */ second) {
  /** @param {Branch} branch */
  const getRank = (branch) => (branch.protected ? 0 : branch.expires_at ? 2 : 1);
  const rankDifference = getRank(first.branch) - getRank(second.branch);
  return rankDifference || (first.branch.name < second.branch.name ? -1 : 1);
}

export class BranchTree {
  /** @type {Map<string, TreeNode>} */
  #nodes = new Map();
  /** @type {Map<number | null, TreeNode>} */
  #nodesById = new Map();
  /** @type {TreeNode[]} Depth first. */
  #orderedNodes = [];
  /** @type {Set<string>} */
  collapsedNames = new Set();

  /** Rebuilds the tree, and returns the branches in depth-first order. */
  setBranches(/** @type {Iterable<Branch>} */ branches) {
    this.#nodes = new Map();
    this.#orderedNodes = [];
    this.#nodesById = new Map();
    for (const branch of branches) {
      const node = { branch, parent: undefined, children: [], depth: -1, descendantCount: 0 };
      this.#nodes.set(branch.name, node);
      this.#nodesById.set(branch.id, node);
    }
    const roots = [];
    for (const node of this.#nodes.values()) {
      const parent = this.#nodesById.get(node.branch.parent_id);
      if (parent) {
        node.parent = parent;
        parent.children.push(node);
      } else {
        roots.push(node);
      }
    }
    for (const root of roots.sort(compareNodes)) this.#appendSubtree(root);
    if (this.#orderedNodes.length < this.#nodes.size) this.#appendCycles();
    for (const node of this.#orderedNodes.toReversed()) {
      if (node.parent) node.parent.descendantCount += node.descendantCount + 1;
    }
    return this.#orderedNodes.map((node) => node.branch);
  }

  hasId(/** @type {number} */ id) {
    return this.#nodesById.has(id);
  }

  getNode(/** @type {string} */ name) {
    return this.#nodes.get(name);
  }

  /** Returns the branches that no collapsed ancestor hides. */
  listVisibleBranches() {
    const branches = [];
    for (let index = 0; index < this.#orderedNodes.length; index += 1) {
      const { branch, descendantCount } = this.#orderedNodes[index];
      branches.push(branch);
      if (descendantCount > 0 && this.collapsedNames.has(branch.name)) index += descendantCount;
    }
    return branches;
  }

  /** Returns the parent first. */
  listAncestorNames(/** @type {string} */ name) {
    const names = [];
    for (let node = this.getNode(name)?.parent; node; node = node.parent) {
      names.push(node.branch.name);
    }
    return names;
  }

  expandAncestors(/** @type {string} */ name) {
    for (const ancestorName of this.listAncestorNames(name))
      this.collapsedNames.delete(ancestorName);
  }

  /** An unvisited node is in or below a cycle. The oldest of them becomes a root. */
  #appendCycles() {
    const nodes = [...this.#nodes.values()].filter((node) => node.depth < 0);
    for (const node of nodes.sort((first, second) => first.branch.id - second.branch.id)) {
      if (node.depth < 0) this.#appendSubtree(node);
    }
  }

  #appendSubtree(/** @type {TreeNode} */ root) {
    root.parent = undefined;
    root.depth = 0;
    const stack = [root];
    for (let node = stack.pop(); node; node = stack.pop()) {
      this.#orderedNodes.push(node);
      if (node.children.length === 0) continue;
      for (const child of node.children.sort(compareNodes).toReversed()) {
        if (child.depth >= 0) continue;
        child.depth = node.depth + 1;
        stack.push(child);
      }
    }
  }
}
