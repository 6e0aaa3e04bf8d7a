ALTER TABLE `accounts` ADD `balance` integer DEFAULT 100 NOT NULL;
