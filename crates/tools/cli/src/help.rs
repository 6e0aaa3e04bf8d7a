//! Completes the help of every command.

use clap::{Arg, Command};

/// Describes the arguments that many commands share, and gives a subcommand without examples of its
/// own those of its parent that use it.
pub fn complete_help(command: Command) -> Command {
    command.mut_subcommands(complete_subcommand_help)
}

fn complete_subcommand_help(command: Command) -> Command {
    let parent_name = command.get_name().to_owned();
    let parent_help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
    command.mut_args(describe_argument).mut_subcommands(|subcommand| {
        let words = format!(" {parent_name} {} ", subcommand.get_name());
        let examples: Vec<_> = (parent_help.lines())
            .filter(|line| line.starts_with("  ") && format!("{line} ").contains(&words))
            .collect();
        complete_subcommand_help(if subcommand.get_after_help().is_some() || examples.is_empty() {
            subcommand
        } else {
            subcommand.after_help(format!("Examples:\n{}", examples.join("\n")))
        })
    })
}

fn describe_argument(argument: Arg) -> Arg {
    match (argument.get_id().as_str(), argument.get_help()) {
        ("tenant", None) => argument.help("The tenant's name"),
        ("branch", None) => argument.help("The branch's name"),
        _ => argument,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_examples(command: &Command) -> Vec<String> {
        let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        let help = help.replace("\\\n", "");
        let examples = help.lines().filter(|line| line.starts_with("  pagefork "));
        examples
            .map(str::to_owned)
            .chain(command.get_subcommands().flat_map(list_examples))
            .collect()
    }

    #[test]
    fn parse_every_example() {
        let command = crate::create_command();
        command.clone().debug_assert();
        let examples: Vec<_> = command.get_subcommands().flat_map(list_examples).collect();
        assert!(examples.len() > 50, "{examples:?}");
        for example in examples {
            let words = shlex::split(&example).unwrap().into_iter();
            let words = words.take_while(|word| !["&&", "|", "<", ">"].contains(&word.as_str()));
            if let Err(error) = command.clone().try_get_matches_from(words) {
                panic!("{example}: {error}");
            }
        }
    }
}
