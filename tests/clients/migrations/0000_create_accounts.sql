CREATE TABLE `accounts` (`id` integer PRIMARY KEY NOT NULL, `owner` text NOT NULL);
--> statement-breakpoint
CREATE UNIQUE INDEX `accounts_by_owner` ON `accounts` (`owner`);
