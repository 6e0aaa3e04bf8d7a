//! Compares the serialized types with those of the last release. See docs/internals/versions.md.
//!
//! `postcard` is positional, so a changed type compiles, and passes every test that runs one binary. A layout is
//! one line for a request, struct, enum variant or extension field. An addition therefore changes no existing line.

use std::{collections::BTreeSet, fs};

use anyhow::{Context, Result};
use cargo_metadata::{Metadata, MetadataCommand};
use quote::ToTokens;
use syn::{Attribute, Fields, Item, ItemMacro};

use crate::sources::{get_directory, get_group, read_sources};

const LAYOUTS_PATH: &str = "tests/releases/layouts.txt";

/// Replaces the pinned layouts with those of the working tree.
pub fn pin_layouts() -> Result<()> {
    let metadata = MetadataCommand::new().no_deps().exec()?;
    let text = String::from_iter(list_layouts(&metadata)?.into_iter().map(|line| line + "\n"));
    Ok(fs::write(metadata.workspace_root.join(LAYOUTS_PATH), text)?)
}

pub fn list_violations(metadata: &Metadata) -> Result<Vec<String>> {
    let pinned_text = fs::read_to_string(metadata.workspace_root.join(LAYOUTS_PATH))
        .with_context(|| format!("cannot read {LAYOUTS_PATH}"))?;
    let layouts = list_layouts(metadata)?;
    let changed_lines = pinned_text.lines().filter(|line| !layouts.contains(*line));
    Ok(Vec::from_iter(changed_lines.map(|line| {
        format!("{LAYOUTS_PATH}: the last release's `{line}` has changed; see docs/internals/versions.md")
    })))
}

fn list_layouts(metadata: &Metadata) -> Result<BTreeSet<String>> {
    let mut layouts = BTreeSet::new();
    for package in &metadata.packages {
        let directory = get_directory(package);
        let has_binary_types = match package.name.as_str() {
            // JSON, and the messages between the processes of one node.
            "pagefork-api" | "pagefork-sandbox" => false,
            "pagefork-backup" => true,
            _ => matches!(get_group(directory), Some("common" | "store" | "query")),
        };
        if has_binary_types {
            for (path, text) in read_sources(&directory.join("src"))? {
                let file =
                    syn::parse_file(&text).with_context(|| format!("cannot parse {path:?}"))?;
                layouts.extend(file.items.iter().flat_map(describe_item));
            }
        }
    }
    Ok(layouts)
}

fn describe_item(item: &Item) -> Vec<String> {
    match item {
        Item::Struct(item) if is_serialized(&item.attrs) => {
            let (options, fields) = (format_options(&item.attrs), format_fields(&item.fields));
            vec![format!("struct {}{options} {{{fields}}}", item.ident)]
        }
        Item::Enum(item) if is_serialized(&item.attrs) => {
            Vec::from_iter(item.variants.iter().enumerate().map(|(index, variant)| {
                let fields = format_fields(&variant.fields);
                format!("enum {} {index:02} {} {{{fields}}}", item.ident, variant.ident)
            }))
        }
        Item::Macro(item) => describe_macro(item),
        Item::Mod(module) if module.ident != "tests" => {
            module.content.iter().flat_map(|(_, items)| items).flat_map(describe_item).collect()
        }
        _ => Vec::new(),
    }
}

fn describe_macro(item: &ItemMacro) -> Vec<String> {
    let name = item.mac.path.segments.last().expect("a path has a segment").ident.to_string();
    let arguments = format_tokens(remove_attributes(item.mac.tokens.clone()));
    match name.as_str() {
        "define_request" | "define_tenant_request" => vec![format!("request {arguments}")],
        "define_id" => vec![format!("id {arguments}")],
        "define_extensions" => {
            let (header, body) = arguments.split_once('{').expect("the macro defines a struct");
            let name = header.rsplit_once("struct").expect("the macro defines a struct").1;
            // Each field begins with its tag, and `=>` occurs in no type.
            let parts = Vec::from_iter(body.trim_end_matches('}').split("=>"));
            Vec::from_iter(parts.windows(2).map(|pair| {
                let tag = pair[0].rsplit(',').next().expect("a split has a part");
                let field = pair[1].rsplit_once(',').expect("a field ends with a comma").0;
                let field_type = field.split_once(':').expect("a field has a type").1;
                format!("extension {name} {tag} {field_type}")
            }))
        }
        _ => Vec::new(),
    }
}

fn remove_attributes(tokens: proc_macro2::TokenStream) -> proc_macro2::TokenStream {
    use proc_macro2::{Group, TokenTree};

    let mut tokens = tokens.into_iter();
    let get_next_token = || loop {
        match tokens.next()? {
            TokenTree::Punct(punctuation) if punctuation.as_char() == '#' => drop(tokens.next()),
            TokenTree::Group(group) => {
                break Some(
                    Group::new(group.delimiter(), remove_attributes(group.stream())).into(),
                );
            }
            token => break Some(token),
        }
    };
    std::iter::from_fn(get_next_token).collect()
}

/// A type that only JSON has derives one of the two traits.
fn is_serialized(attributes: &[Attribute]) -> bool {
    let traits = format_attributes(attributes, "derive");
    traits.contains("Serialize") && traits.contains("Deserialize")
}

fn format_fields(fields: &Fields) -> String {
    let fields = fields.iter().filter(|field| format_options(&field.attrs) != "(skip)");
    let format_field = |field: &syn::Field| match &field.ident {
        // The first extension replaces the type `NoExtensions`.
        Some(name) if name == "extensions" => name.to_string(),
        Some(name) => format!("{name}: {}", format_tokens(&field.ty)),
        None => format_tokens(&field.ty),
    };
    Vec::from_iter(fields.map(format_field)).join(", ")
}

fn format_options(attributes: &[Attribute]) -> String {
    format_attributes(attributes, "serde")
}

/// Returns the arguments of the attributes named `name`, each in its parentheses.
fn format_attributes(attributes: &[Attribute], name: &str) -> String {
    let lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    let matches = lists.filter(|list| list.path.is_ident(name));
    matches.map(|list| format!("({})", format_tokens(&list.tokens))).collect()
}

fn format_tokens(tokens: impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: &str = "
        #[derive(Serialize, Deserialize)]
        struct Read { lsn: u64, base_lsn: u64, #[serde(skip)] cache: Cache, extensions: NoExtensions }
        #[derive(Serialize, Deserialize)]
        enum Record { Fork(Name), Commit { lsn: u64 } }
        define_request!(303, Read => Vec<Page>);
        define_id! { #[doc = \"A node.\"] NodeId(u32) }
        define_extensions! { struct Extra { #[doc = \"An epoch.\"] 0 => pub epoch: u64, 1 => names: Map<u8, Name>, } }
    ";

    fn is_compatible(old_text: &str, new_text: &str) -> bool {
        assert!(SOURCE.contains(old_text), "SOURCE lacks old_text={old_text:?}");
        let describe_source = |text: &str| {
            BTreeSet::from_iter(syn::parse_file(text).unwrap().items.iter().flat_map(describe_item))
        };
        describe_source(SOURCE).is_subset(&describe_source(&SOURCE.replace(old_text, new_text)))
    }

    #[test]
    fn accept_changes_that_keep_the_encoding() {
        for (old_text, new_text) in [
            ("Commit { lsn: u64 } }", "Commit { lsn: u64 }, Reset }"),
            ("Name>, }", "Name>, 2 => count: u8, }"),
            ("NoExtensions", "Extra"),
            ("cache: Cache", "cache: OtherCache"),
            ("A node.", "Another description."),
            ("An epoch.", "Another description."),
        ] {
            assert!(is_compatible(old_text, new_text), "{new_text}");
        }
    }

    #[test]
    fn refuse_changes_of_the_encoding() {
        for (old_text, new_text) in [
            ("lsn: u64, base_lsn: u64", "base_lsn: u64, lsn: u64"),
            ("base_lsn: u64,", "base_lsn: u64, priority: u8,"),
            ("#[serde(skip)]", ""),
            ("Fork(Name),", "Reset, Fork(Name),"),
            ("Commit { lsn: u64 }", "Commit { lsn: i64 }"),
            ("303", "304"),
            ("Vec<Page>", "Page"),
            ("NodeId(u32)", "NodeId(u8)"),
            ("1 => names", "2 => names"),
            ("Map<u8, Name>", "Map<u8, u8>"),
        ] {
            assert!(!is_compatible(old_text, new_text), "{new_text}");
        }
    }
}
